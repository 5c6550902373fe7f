# Disk writes of a validator

**Problem.** Seven validators share one disk, and each writes an entry twice: to the write-ahead log before it votes, and to
the entry log later. At 1,000,000 entries/s that is 7 × 2 × 36 = 500 MB/s. The design study measured this disk at 240 to
320 MB/s buffered and 1.3 to 1.9 GB/s direct (not measured again).

**Method.** `harness/store-bench/examples/disk_load.rs` runs that load without consensus: 500 blocks/s per validator, each
one commit and one append, timed from its scheduled start. Runs last 6 s. The disk is virtual and shared with other
tenants, and single runs vary tenfold in p99, so ranges are given.

| 7 validators, otherwise idle machine, 3 runs | p50 | p99 |
|---|---|---|
| 20,000 entries/s, direct | 0.66 to 0.76 ms | 1.1 to 1.6 ms |
| 20,000 entries/s, buffered | 0.71 to 0.75 ms | 1.1 to 1.3 ms |
| 1,000,000 entries/s, direct, entry log written once a second | 1.5 to 2.8 ms | 139 to 244 ms |
| the same, buffered | 1.5 to 193 ms | 88 to 390 ms |
| the same, direct, synced every 200 ms | 1.6 to 2.5 ms | 37 to 91 ms |

## What each change gained

- **Direct I/O: nothing at everyday load.** The guess that it would lower the commit latency was wrong. At full load the
  buffered runs fell behind in 3 of 6 runs (p50 of 47, 193 and 797 ms), the direct ones in 2 of 6 (20 and 30 ms). It stays,
  also because records and scrubbing then leave the page cache to the tree.
- **Writing the entry log every 10 ms, without a sync: p99 from 131 and 192 ms to 3.2 ms** (2.5 ms at every 4 ms). The stall
  was never the `fsync`: a second's records from seven validators are 250 MB, and commits queued behind them. These runs were
  on the shared development machine; a third run with the change, beside other disk load, fell behind altogether (p50 572 ms).
- **Not filling new write-ahead files with zeros.** Zeroing 8 MiB in the commit path was suspected of the 20 to 50 ms
  outliers. p99 at full load was 153 to 520 ms before and 139 to 244 ms after, which is within the noise. The change stays
  because it removes a write of every new byte. The first four files are still zeroed at start.

The floor for a block at full load is about 1.1 ms: 0.27 ms to hash 2,000 entries, 0.44 ms for a sync with seven writers, and
0.34 ms for seven 72 kB writes at 1.5 GB/s (the last two from the design study). The measured p50 is 1.5 ms.
Not writing entries twice would halve the bandwidth, but a block is logged before it is committed and so before its
position is certain.

## Two recovery rules that are easy to miss

- After a failed `fsync`, a restarted process reads the frame from the page cache although the disk never got it, and a new
  `fsync` succeeds without writing. Recovery therefore writes the newest frame again.
- A file may be reused only after its release is durable. Otherwise a torn first write into it looks like lost records. The
  last page of each file is reserved for a frame that persists the release when the log is full.
