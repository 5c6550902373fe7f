# Ground latency and throughput

Figures marked *estimate* were computed, not measured. All others come from `orbital workload run` on a 32-core AMD EPYC
virtual machine. That machine's host was shared, and one series shows it: its first two rounds ran up to 50% slower
than its third.

## Problem

`nominal` offers about 1,000 submissions/s, so nearly every block holds one to three of them. Its latency and its CPU
are both fixed costs per block. `saturation` and `unbatched` are costs per entry and per signature.

## Roofline (estimates from per-operation costs)

| Workload | Limit | Estimate | Measured |
|---|---|---|---|
| `nominal` latency | 7 network hops at 45 µs, one sync at 0.44 ms, 7 sequential signature checks and 5 signatures, 4 thread switches | 1.5 ms, plus half a block of waiting | 3.9 ms |
| `nominal` CPU | per block and validator: 18 writes, 18 reads, 3 signatures, 12 verifications, one sync | 0.7 ms per block | 0.73 cores; the block rate was not recorded |
| `saturation` | the leader's consensus thread: decode, hash, and encrypt 6 copies, about 0.5 µs per entry | 2,000,000/s | 1,525,000/s |
| `unbatched` | 7 validators at 12 µs per signature and 8 µs of other work, and the clients | 180,000/s on 32 full cores | 100,300/s at 29 µs per entry on the leader |

A `nominal` profile of all validators (on a loaded machine): consensus thread 71%, of which Ed25519 is about half and
the kernel a quarter; client threads 15%; the write-ahead log 6%; `malloc` about 5%. An `unbatched` profile: the
verification pool 57%, the consensus thread 34%; point decompression alone 19%.

## Threads

- **One thread owns the ledger and the peers' sockets.** A vote goes from socket to socket without a thread switch.
  Connections are accepted on other threads, so that handshakes cannot delay votes, and are then moved.
- **One connection per pair,** so that TCP acknowledgements ride on votes. Two were not tried.
- **The write-ahead log has its own thread.** An inline sync would save two switches but stop heartbeats and pipelining
  on a slow disk. Not built.
- **Small verification jobs run inline,** and only while the pool is idle.
- **Finality reads a shared progress record,** not a queue, at most every 20 ms. A queue either blocks the appender or
  loses commits.

## What each change gains by itself

One build per row, alternating, 5 s runs, three rounds. The reference holds a second small block until the first is
synced, signs with AWS-LC and defers shares. CPU is the sum over seven validators, in cores.

| Variant | `nominal` p50, ms | `nominal` CPU | `six-centers` p99, ms |
|---|---|---|---|
| Reference (commit `b192fd9`) | 5.9, 6.8, 4.5 | 5.83, 5.93, 5.45 | 114, 40, 31 |
| Two small blocks in flight (the baseline's rule) | 6.2, 5.6, 4.7 | 6.77, 6.52, 6.23 | |
| **One small block in flight (chosen)** | 6.2, 6.2, 4.5 | 5.45, 5.27, 5.03 | 36, 31, 24 |
| Every share sent at once | 6.3, 5.6, 4.6 | 6.20, 5.92, 5.62 | |
| Signing with `ed25519-zebra` | 8.3, 5.8, 4.9 | 6.04, 5.77, 5.65 | |
| mimalloc | 7.5, 5.7, 4.2 | 5.83, 5.57, 5.22 | |

- **Pipelining small blocks was a wrong guess.** It was meant to save half a block of waiting. It costs 24% more CPU and
  gains no latency that these runs resolve. The likely reason is that the second block queues behind the first on every
  consensus thread and every disk. Large blocks are still pipelined 8 deep. With a slow network a second block should
  pay, but it did not; see [Between machines](#between-machines).
- **Deferred shares and AWS-LC signing** each save about 3% of CPU in the quiet round, which is within the noise of the
  other two. Their effect on latency is not resolved.
- **mimalloc** doubled memory (63 to 120 MiB). Without huge pages it adds 6 to 30 MiB, and gives `unbatched` 100,300 to
  103,200/s against 95,100 to 101,500, and `nominal` nothing. Not adopted: satellites share the binary and have 64 MiB.
- **Turns of 16 KiB per client** make signatures of one key adjacent in a batch. `unbatched` went from 93,300-96,800 to
  95,100-101,500/s, but other changes landed between those two series.

## Against the baseline

Three alternating 6 s runs each. Ranges.

| Figure | Baseline `9734a92` | `8fcd06c` |
|---|---|---|
| `nominal` p50, ms | 4.2 to 4.5 | 3.9 to 4.2 |
| `nominal` p99, ms | 6.5 to 7.2 | 6.8 to 8.6 |
| `nominal` read p99, ms | 2.0 to 2.3 | 2.4 to 2.6 |
| `nominal` cores of the busiest validator | 0.91 to 0.94 | 0.72 to 0.74 |
| `saturation`, entries/s | 1,464,000 to 1,516,000 | 1,516,000 to 1,592,000 |
| `unbatched`, entries/s | 95,400 to 101,000 | 91,700 to 94,400 |

The work gained 21% of CPU and a little p50. It lost about 5% on `unbatched`, and some tail latency. The cause was not
isolated: one block in flight is a suspect, and the baseline also has no scrubber.

Chunks of 768 KiB instead of 256 KiB took catch-up from 720,000 entries/s (one run) to 830,000 and 880,000. Fetching,
verifying and appending still take turns; requesting the next chunk before the append is the next step.

## With the second sync per block

The sections above predate the sync of the commit certificate. These are three alternating 7 s runs of each commit on an
idle machine, in run order. Every run passed the workload's checks. Bold figures miss their target.

| Figure | Target | Baseline `9734a92` | `9cb0513` |
|---|---|---|---|
| `nominal` p50, ms | 3 | **4.32, 4.22, 4.46** | **4.64, 4.73, 4.92** |
| `nominal` p99, ms | 6 | **6.55, 6.80, 7.00** | **7.61, 8.22, 8.41** |
| `nominal` p99.9, ms | 15 | 7.5, 8.3, 8.8 | 10.7, 11.4, 10.5 |
| `nominal` read p99, ms | 2 | 1.97, **2.23, 2.19** | **2.14, 2.22, 2.32** |
| `nominal` cores of the busiest validator | 0.5 | **0.92, 0.92, 0.93** | **0.70, 0.70, 0.72** |
| `nominal` memory, MiB | 512 | 57, 58, 57 | 73, 72, 72 |
| `six-centers` p50, ms | | 11.3, 12.3, 12.2 | 10.9, 10.4, 12.1 |
| `six-centers` p99, ms | 25 | **27.0, 30.3, 30.1** | 22.7, 18.3, 22.7 |
| `six-centers` p99.9, ms | | 59.6, 52.3, 78.5 | 30.0, 24.2, 28.2 |
| `saturation`, thousand entries/s | 1,000 | 1,565, 1,564, 1,518 | 1,456, 1,680, 1,587 |
| `saturation` memory, MiB | 512 | 263, 263, 282 | 269, 271, 284 |
| `unbatched`, thousand entries/s | 100 | 104.7, 102.8, 101.5 | **95.3**, 103.5, **96.4** |

By the medians, `nominal` is now slower than the baseline, by 10% at p50 and 21% at p99, and uses 24% less CPU.
`six-centers` gains 25% at p99, `unbatched` loses 6%, and `saturation` is not resolved. The second sync was not measured
by itself: other changes landed with it.

One full `failover` run of `9cb0513` stalled for 36 ms after the kill, 113 ms after the pause and 114 ms after the
isolation, and for 12, 10 and 11 ms at the returns. None of its 4,500,055 entries was lost, duplicated or reordered.

## Where the time goes

Timestamps at each step, in every process, over 4,870 submissions and 2,185 blocks of one `nominal` run with a p50 of 4.9 ms.
Means in µs.

| Step | Time | Of which |
|---|---|---|
| Client to the leader's mempool | 620 | 4 wake-ups, 1 verification |
| Wait for the next block | 1,140 | half of a block cycle of 2,290 |
| Proposal to the fourth prepare vote | 360 | 6 writes, 1 wake-up, the clients' signatures |
| To the fifth commit vote | 900 | 6 writes, 3 wake-ups, 4 verifications, a sync of 400 |
| To the fifth append | 890 | the same again |
| To the receipt | 560 | 1 wake-up, 4 verifications |
| To the client's verified receipt | 470 | 2 wake-ups, the proof, 5 verifications |

The first roofline was wrong in three costs. It took them from tight loops, and this path runs each step once on a core that
has been idle:

| Cost | Assumed | Traced |
|---|---|---|
| One message, including the wake-up of its recipient | 45 µs | 130 to 200 µs |
| One switch between threads | not counted | 55 to 120 µs |
| Four verifications | 60 µs | about 100 µs |

With the traced costs the roofline of this protocol on this machine is about 4.4 ms (*estimate*): 7 messages at 160 µs,
7 switches at 70 µs, 2 syncs at 400 µs, 20 signature checks at 27 µs, 200 µs of signing and hashing, and the wait for a block.
No single step exceeds a tenth of the total, except that wait. So the 3 ms target needs fewer steps, and not faster ones.

### Fewer steps, on paper

| Idea | Why not |
|---|---|
| Sign the checkpoint on the lock, as in PBFT's tentative execution | A locked block can be replaced. An honest validator then signs two branches, and three faulty ones can convict it. |
| Sync only at the commit | After a joint power loss one validator can hold a commit that the others have forgotten, and can never rejoin. |
| Sync the block during the prepare round, and never the lock | After a joint power loss, two blocks of an equivocating leader can look equally committed. |
| Commit on seven prepare votes | It saves one message, waits twice for the slowest of seven disks, and needs another view change. |
| Commit on unverified votes from authenticated connections | Every signature must be verified; and one bad one leaves no certificate for a lagging member. |

An irrevocable signature needs a quorum's durable lock, and then the signer's own durable knowledge of it. Two syncs in a row
are the price of never convicting an honest validator. They are 1.0 ms of a block and, through the wait, 1.5 ms of a receipt.

### Faster steps, measured

Commit `b399242` has each of these behind an environment variable. Three 6 s `nominal` runs of each on an idle machine, in run
order. The reference ran first and last in each round, and shows how much the host drifts.

| Variant | p50, ms | p99, ms | Cores | Verdict |
|---|---|---|---|---|
| Reference, first | 4.5, 5.4, 4.5 | 7.7, 10.0, 8.5 | 0.70 to 0.72 | |
| Reference, last | 5.3, 4.8, 5.1 | 9.4, 8.1, 9.7 | 0.71 to 0.72 | |
| `EAGER`: verify each vote on arrival, not four at the end | 5.0, 5.2, 4.4 | 9.1, 9.5, 9.6 | 0.72 to 0.74 | no gain |
| `INLINE=1`: sync the lock on the consensus thread | 5.2, 5.3, 4.9 | 9.5, 9.2, 8.9 | 0.68 to 0.71 | no gain |
| `INLINE=2`: both syncs | 5.1, 5.0, 5.2 | 10.8, 9.3, 9.6 | 0.65 to 0.68 | 6% less CPU, but a slow disk stops heartbeats |
| `ONESVC`: one client thread | 4.6, 4.8, 5.0 | 8.2, 8.4, 9.8 | 0.69 to 0.71 | no gain |
| `EAGER`, `INLINE=1` and `ONESVC` | 4.9, 5.1, 5.2 | 10.6, 9.7, 9.7 | 0.71 to 0.72 | no gain |
| `SPIN`: poll for 500 µs before sleeping | 4.0, 4.1, 4.7 | 9.2, 10.0, 10.4 | 1.11 | a whole core for no better tail |
| `PACE`: at most one small block per 3 ms | 6.5, 6.7, 6.6 | 10.8, 10.8, 12.3 | 0.56 to 0.58 | misses every target |
| `NOTAB`: no Ed25519 tables | 5.2, 5.5, 5.6 | 9.8, 9.1, 9.2 | 0.74 | the tables stay |
| `LOGSYNC`: no periodic sync of the entry log | 4.8, 5.1, 5.0 | 8.4, 8.8, 9.7 | 0.70 to 0.72 | not the tail |
| `NOSCRUB`: no scrubber | 4.6, 5.0, 5.1 | 7.6, 7.9, 7.9 | 0.68 to 0.71 | **1 ms of p99** |
| `EARLY`: propose on the parent's commit certificate | 4.4, 4.4, 4.2 | 8.5, 9.1, 8.3 | 0.81 to 0.84 | **a switch** |

- **The first three were expected to save 0.6 ms together.** The likely reasons that they did not: votes arrive almost together, so
  there is no idle time to verify in; and a consensus thread that waits for the disk forwards no submission, which then misses a block.
- **The CPU and latency targets exclude each other here.** Even at 6.6 ms a validator needs 0.57 cores, and spinning at 1.1 cores
  does not reach 3 ms.
- **`EARLY` became `propose_early`, off by default.** On a busy host it lowered p50 from 6.2 to 5.3 ms (four runs each), but raised the p99 of
  `six-centers` from 24.7-25.5 to 29.7-32.8 ms: where cores are scarce, more blocks only queue.
- **The scrubber** read 1 MiB at a time, and syncs queued behind it. Reads are now split at 128 KiB. All seven validators also took
  their write-ahead snapshot, and so synced their entry logs, at the same block; the interval is now random. A fifth write-ahead file is
  preallocated, because everyday load always grew one. These three were measured only together, in the final comparison.
- **Without effect on a noisy machine,** where only a large gain would have shown: pinning each consensus and write-ahead thread to a core
  (p50 5.4 to 7.1 against 5.7 to 6.5 ms), and fat link-time optimization, which took 9 minutes to build.
- **`O_DSYNC`** instead of a write and `fdatasync`: 388 against 385 µs with seven writers. The disk has no forced unit access.

## `unbatched`

The leader's consensus thread was 95% busy at 10 µs per entry, over a quarter of it in the system allocator: submissions are allocated on one
thread and freed on another. Thousand entries/s, three 4 s runs each, alternating, on a busy host:

| Build | Runs |
|---|---|
| Before | 87, 80, 78 |
| With the [AVX-512 backend](ground-signatures.md#avx-512) | 90, 90, 79 |
| And mimalloc | 96, 102, 95 |

mimalloc runs without huge pages: with them, three runs of three had a p99 near 100 ms, presumably while the host backed fresh pages.

That left the rate at the target with no margin. The leader's verification threads were idle 40% of the time: only three jobs could be
outstanding, and each waited for the busy consensus thread to collect it. Four 5 s runs of each build in random order, on an idle machine:

| Build | `unbatched` | `saturation` |
|---|---|---|
| As above | 92, 101, 94, 98 | 1,301, 1,483, 1,087, 1,479 |
| Six jobs | 104, 107, 101, 106 | |
| Each block in flight raises the least weight of the next by 128 KiB, up to 384 | 98, 104, 99, 106 | |
| **Both (chosen)** | 110, 111, 103, 114 | 1,324, 1,239, 1,237, 1,391 |

`saturation` may have lost 8% by the medians, which these runs do not resolve. It has a margin, and `unbatched` had none.

## Catch-up

The receiver was idle for 40% of the time, while its source read the next chunk. It now requests that chunk before it appends the last one,
which needs only the chunk's end proof. On a busy host that took 970,000 entries/s to 1,270,000 (one run each, the second also with mimalloc).

**A wrong guess:** the clients' p99 tripled in the first second of every catch-up, and the transfer was blamed. Syncing every 4 MiB instead of
16, and zeroing new write-ahead files in pieces, left it at 29 to 43 ms against 10 to 18 before. The cause was the benchmark: it deleted
160 MB of the wiped validator's files at the moment of the restart, on the disk that the other six share. The `wipe` fault now deletes them at
the kill, and the peak moved with it. Latencies during a catch-up are therefore not comparable with earlier ones. The smaller syncs stay; their gain by themselves was not measured.

## Between machines

One validator per 4-core virtual machine, `nominal` for 10 s. The network is tunneled, and the shortest round trip available was 2 to 3 ms,
not the 1 ms of the target. An idle TCP round trip between two machines of the first series measured 4.9 ms (p99 11.4 ms).

| First series, one center | p50, ms | p99, ms |
|---|---|---|
| One small block in flight | 26.7, 21.4 | 42.7, 36.3 |
| `EARLY` | 18.1 | 31.5 |
| 2 in flight | 24.6 | 58.0 |
| 4 in flight | 26.1, 21.4 | 43.3, 39.0 |
| 8 in flight | 28.8 | 45.0 |

Deeper pipelines were expected to remove the wait for a block, and gained nothing. Presumably each packet costs the tunnel too much.

In a second series six centers ran with and without `propose_early`, three in each order. It lowered p50 in five of six, from a median of
16.7 to 15.5 ms, and p99 in four of six, from 30.7 to 25.9 ms.

A receipt takes seven messages in a row, and its p99 waits for three more. At a 1 ms round trip that adds 5 ms to the p99 of one machine
(*estimate*), so the 10 ms target would probably be missed there too.

## Result

`orbital workload run workloads/NAME.toml` at commit `32725c8`, alternating with the [baseline](baseline.md), on an idle
32-core AMD EPYC virtual machine whose one virtual disk and cores also serve the clients, gateways and satellites. The median of
three runs, and the range.

| Workload | Figure | Target | Measured | Baseline |
|---|---|---|---|---|
| `nominal`, 30 s | p50, ms | 3 | **4.6** (4.4 to 4.7) | 4.7 (4.4 to 4.8) |
| | p99, ms | 6 | **7.6** (7.6 to 7.6) | 7.2 (6.8 to 7.2) |
| | p99.9, ms | 15 | 10.6 (10.3 to 10.7) | 8.5 (8.3 to 8.6) |
| | read p99, ms | 2 | **2.05** (2.04 to 2.22) | 2.06 (2.05 to 2.07) |
| | cores of the busiest validator | 0.5 | **0.71** (0.69 to 0.72) | 0.96 (0.93 to 0.97) |
| `six-centers`, 20 s | p99 at 120,000 entries/s, ms | 25 | 21.0 (19.6 to 23.4) | 31.9 (31.8 to 54.6) |
| `saturation`, 12 s | disk bytes per entry | 64 | 38 | 38 |
| `catch-up` | thousand entries/s | 1,000 | 1,141 (1,115 to 1,152) | |
| | clients' p99 in the worst second, over that before | 2 | 1.3 (1.3 to 1.5) | |
| `nominal` on 2 cores, 10 s | p50; p99, ms | holds the rate | 22 (20 to 25); 43 (43 to 47) | |
| | view changes | no storm | 0 | |
| `saturation` on 2 cores, 8 s | thousand entries/s | | 279 (245 to 316) | |
| | view changes | no storm | 1 (1 to 3) | |

The baseline synced once per block instead of twice, so a power loss in a forked center could get an honest validator convicted.

`unbatched` and catch-up now meet their
targets. `nominal` has the baseline's p50 with 26% less CPU, despite the second sync, and its p99 went from 8.2 ms to 7.6 ms (another series with
other run lengths, so weak evidence for the scrubber fix). It still misses p50, p99, CPU and, by 3%, the read p99. `saturation` is 7% below the baseline by
the medians, with overlapping ranges; the larger blocks are the suspect.

The 30-minute run could not be made on an idle machine. Its latency followed the host's steal time, and showed no trend with the log's length.
In its six 5-minute parts the p50 was 6.5, 5.4, 7.1, 6.4, 5.1 and 7.6 ms, rising and falling with the CPU time that the host withheld.
Peak memory did not grow after the second minute.

Untried: votes within a fixed quorum of five, which would save a third of the writes but wait for the slowest of the five; serving clients on the
consensus thread, which would save two switches; and a machine with fast wake-ups and disks with forced unit access, where the same code may meet
the targets.

## Pipelining by the measured round trip

Users had to choose `propose_early` by hand. The leader now keeps the fastest of its last 128 rounds from a small proposal to its
prepare certificate. On one machine that was 0.4 to 0.5 ms even under heavy other load, with medians of 0.9 to 1.3 ms. Between machines it was 2.2 to
3.7 ms. So the minimum separates the network's delay from contention, and the median would not.

Seven 4-core virtual machines on a tunneled network, `nominal` for 7 s, three alternating rounds, each variant fixed by a temporary switch. In every run each machine
timed 100 UDP echoes and 100 syncs. The floor, 3.5 round trips and 2 syncs by the medians, was 10.4 to 15.3 ms.

| Variant | p50, ms | p99, ms | Median of p50; p99 over the floor |
|---|---|---|---|
| One small block in flight | 24.9, 23.3, 21.1 | 42.0, 42.0, 33.2 | 1.92; 3.47 |
| Propose on the parent's certificate | 21.5, 22.9, 19.4 | 36.0, 35.6, 31.1 | 1.81; 2.92 |
| **That, and a block every 2 ms (chosen)** | 18.4, 20.4, 18.2 | 31.1, 36.5, 32.5 | 1.55; 2.62 |
| A block every 0.5 ms | 20.8, 23.7, 18.9 | 35.0, 39.1, 32.2 | 1.65; 2.81 |
| On the certificate, with clients on the consensus thread | 18.7, 20.6, 17.9 | 29.5, 34.4, 29.9 | 1.70; 2.84 |

The goals of 1.3 and 2.0 are **missed**. More blocks lengthen the round trip itself, which also flatters their ratio, and the 90th percentile of a
round trip was about 1.8 times its median.

**Deep pipelining at any distance was wrong.** With 8 ms per message in virtual time, throughput fell to an eighth, probably because the send window took
the latency of the pipelined light load for its base. A leader that was 25 ms slow was not replaced within 2 s. So a block every 2 ms
applies to rounds of 1.5 to 5 ms, and above that only the proposal on the parent's certificate.

**A threshold of 0.7 ms was wrong too.** In `six-centers` the fastest round takes 0.45 to 0.75 ms, and each leader that crossed the threshold
slowed the others. Three alternating 8 s runs at `6667b4d`:

| Threshold | `six-centers` p99, ms |
|---|---|
| 0.7 ms | 60.0, 38.6, 45.8 |
| **1.5 ms (chosen)** | 25.6, 23.8, 24.6 |
| No pipelining | 23.1, 24.4, 24.2 |
| No pipelining, `--no-mirror` | 18.8, 18.9, 19.5 |

So mirrors cost 28% of that p99.

### On one machine

`49cf775` with temporary switches, 6 s of `nominal` on an idle machine, three rounds. The reference ran first and last in each.

| Variant | p50, ms | p99, ms | Read p99, ms | Cores |
|---|---|---|---|---|
| Reference | 4.9 to 5.3 | 7.5 to 8.8 | 2.1 to 2.4 | 0.74 |
| Control entries reach the finality job every 20 ms, not at once | 5.5, 5.1, 5.0 | 9.5, 7.9, 7.9 | 2.2 to 2.4 | 0.73 |
| Clients' sockets on the consensus thread, which saves two switches | 4.8, 5.2, 4.9 | 8.0, 9.0, 7.7 | 2.6 to 2.7 | 0.72 |
| Inline verification up to 32 KiB instead of 8 | 4.9, 5.1, 5.2 | 7.4, 8.0, 8.1 | 2.1 to 2.4 | 0.74 |
| No scrubber | 5.0, 5.4, 5.0 | 7.4, 7.9, 7.8 | 2.0 to 2.3 | 0.73 |
| Those four together | 4.6, 4.7, 4.9 | 6.6, 7.0, 7.3 | 2.3 to 2.6 | 0.71 |
| Propose on the parent's certificate | 4.7, 4.7, 4.7 | 7.2, 7.5, 7.6 | 2.2 to 2.6 | 0.87 |

None of the first four is resolved by itself, and none was kept. Clients on the consensus thread gained more between machines, but
a flood of clients could then delay votes. The goals of 6 ms and 0.5 cores stay **missed**: a faster block only raises the block rate, so
no saving per block lowers the cores much.

Encryption stays on the consensus thread. In one profile of `saturation` with dissemination, on a busy machine, no cipher function reached 0.6% of that thread.

## With mirrors and dissemination

Three alternating rounds on one idle machine. The virtual CPUs waited 3, 31 and 1 s for the host in the rounds of the older commit,
and 9, 5 and 17 s in those of the newer one.

| Figure | `32725c8` | `6de5f09` |
|---|---|---|
| `nominal`, 12 s: p50, ms | 4.8, 5.1, 4.4 | 4.9, 4.9, 4.8 |
| p99, ms | 7.7, 13.0, 7.7 | 7.8, 9.3, 7.5 |
| `six-centers`, 8 s: p99, ms | 20.1, 46.5, 20.0 | 34.8, 29.4, 39.0 |
| `saturation`, 4 s: thousand entries/s | 1,367, 1,340, 1,478 | 2,100, 2,421, 2,179 |
| p50, ms | 184, 187, 172 | 78, 83, 104 |
| p99.9, ms | 418, 462, 336 | 2,253, 1,527, 558 |

`six-centers` now misses its 25 ms. Its p99 rises with the wait for the host in all six runs, so they do not show how much of that is
the code's. At saturation, some submissions wait much longer than before. Neither cause was isolated.

`propose_early` was then removed: it saved 0.4 ms for 18% more CPU, and only where the leader does not pipeline by itself. Commit `10e8ad4` is the last one
that was released with it.
