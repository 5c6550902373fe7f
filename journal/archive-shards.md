# Erasure-coded archives

**Problem.** Each validator archived its own log and two mirrors in full, so every entry was stored 21 times: 587 TB per center and year. The goal was at most 7 copies,
of which no single validator, credential or center can destroy or alter an entry.

**Decision.** A Reed-Solomon code over the seven archives of a center, of which any three rebuild a part of 4 MiB (`reed-solomon-simd`).

- A validator writes only its own archive, and reads the others directly. It needs no peer process and no new message, and the tools work on a stopped center.
- It deletes its full copy once five archives hold shards with the same header. Two of those can be faulty, which leaves three.
- The header has the hash of each block of every shard. The tree could not replace those hashes: it covers no signature, and does not tell which shard is bad.
- The code is systematic, and each of 16 rows is a code word. So a proof reads one block, and three after a loss.
- Parts are uploaded in full first, and become shards when they are released. The newest 11 hours, which a fork or a restore may need, keep their format and code, and an old archive converts by the same steps.

| Rejected option | Why |
|---|---|
| Fetch shards from the peers' processes | An audit or a restore would need running validators |
| Hash only the data blocks, and try subsets of shards | It saves 0.15% of the bytes, for a search that grows with the group |
| Download the peers' shards before a deletion | Six times the traffic. An honest peer has read its own back, and a faulty one can delete its shard afterwards anyway |
| Four of seven | 5.3 copies, but a deletion then needs six archives, and a snapshot six offers, which a center with a new disk and one fault lacks |
| A table `[archive]` in the files of `cluster init` | Scripts append that table, and TOML refuses a second one. The group is a key of its own |

**Wrong guess.** The scrub first ended at the validator's released offset. A restored validator has released less than its archive has shards of, so it never rebuilt those.
The test on real processes found that.

**Limits.** Honest copies of a part can differ in a signature, if a client signs twice and a faulty peer passes on the other one. Such a validator keeps its full copy.
A pass over a year's shards takes 80 days. The size of a group is fixed once it has shards.
