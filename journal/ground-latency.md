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
  pay; `Limits::eager_block_count` keeps it, unmeasured there.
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

## What remains

`unbatched` misses its rate in two runs of three, and `nominal` misses p50, p99, read p99 and CPU.
Fewer blocks would meet the CPU target and raise latency; the two pull in opposite
directions at this cost per block. The measured latency is twice the estimate, and the gap was not traced. The suspect
is the wake-up of idle virtual CPUs, which occurs at each of about 14 steps. Untried:

- committing on authenticated commit votes and verifying them only when a certificate is passed on;
- sending votes at once only within a fixed quorum of five;
- serving clients on the consensus thread, which saves two switches;
- link-time optimization, and the AVX-512 backend of `curve25519-dalek`.
