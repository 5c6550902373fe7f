# A slow disk at full load

The syncs of one update of a state store or an entry log overlap. With 10 ms added to each sync, overlapping those of the state stores took a burn's proof from 7.13 to 6.23 h at p99, in one run each at speed 600.
