# The ground at its limits

## Problem

At full size a center took 4.6 cores, and two machines whose host took their CPU time [rejected entries](where-the-time-goes.md). Many clients, bursts and proofs over a long log had never been run.
All runs are on a 32-core virtual machine whose host was shared. Lists are in run order.

## What held

`many-clients`, `bursts`, `long-log` and `archived-log` [met their targets](earlier-measurements.md#limits) without a change. Two harder variants did not reject anything either, in one run each with a killed leader:
2,000 clients in a closed loop got 47,000 entries/s with one submission outstanding each, and 79,000 with 16, at a p99 of 85 and 1,315 ms. 200 clients get about 100,000. Of the larger run's CPU time, 47% verifies signatures, and with 2,000 keys few of a batch share one.

## What failed: contended cores

The 42 validators of `six-centers` were confined to 11 cores with `sched_setaffinity`, and the clients were not. That rejected up to 9% of the entries, although a read took only 40 ms.
The cause is the send window. On a busy machine, latency varies widely from round to round. The window took the shortest for its base, and the rest for its own queue, and shrank to 32 KiB.
That lowers no latency, because a block costs the same whatever it holds, and it carries less than the busiest client sends.

A window now keeps what two thirds of the slowest supported link (100 Mbit/s) send in one latency, up to one block.

| By itself | Rejected of 840,000 | p50, ms | p99, ms |
|---|---|---|---|
| Before | 78,557, 40,255, 58,974 | 249, 195, 259 | 2,687, 1,457, 1,889 |
| **With that minimum** | 0, 0, 0 | 214, 177, 227 | 676, 394, 565 |

On virtual time (`sustain_everyday_rate_while_all_cores_are_contended`), 1,688 and 1,550 of 1,920 submissions were accepted before, and all with half, two thirds or all of the link.
All of it cost throughput on a link of 67 Mbit/s. Half leaves little above the everyday load. On a link below 67 Mbit/s the minimum now builds a queue, which delays commands.

## Where the cycles go

`perf record -g` over all validators, in percent of their samples.

| | `nominal` | `six-centers` | The same on 12 cores |
|---|---|---|---|
| Verifying votes and shares | 20 | 10 | about 4 |
| Verifying submissions | 5 | 9 | about 13 |
| Writing to peers' sockets | 15 | 9 | 5 |
| The write-ahead log's thread | 17 | 7 | 4 |
| The mirrors' threads, half of it signatures | 0 | 17 | 22 |
| The scrubber, on a young log | 4 | 5 | 2 |

The rest is spread over wake-ups, reads, TLS, clients and the state machine. No BLS function was among the largest in any profile. Ed25519 alone is a quarter, so a center does not take ten times its
signatures: that estimate left out the votes and the mirrors. Most of the rest is the cost of a block, and the leader proposes as soon as it can. So a validator uses 0.8 cores where they are free, and carries the same load on 0.24.

**The scrubber** now keeps a keyed hash of each verified span, and rehashes only a span whose bytes have changed. On a log of about a million entries it fell from 0.044 to 0.018 cores (one run each, side by side).
The first pass after a start costs as before. A CRC would not do: every item ends with its own, so an altered item with a valid one leaves the span's unchanged.

## Variants that were not kept

The commit "Try early proposals, lazy receipt syncs and thread priorities" has the switches, except those of the first two rows. p50 in ms of two rounds, of 4 and 6 s.

| Variant | `nominal` | Cores of seven validators | `six-centers` |
|---|---|---|---|
| The write-ahead log's thread yields before it sleeps, as in the product; every pass rehashes | 5.45, 5.44 | 5.3 | 26.2, 22.4 |
| It sleeps at once: the reference for the rows below | 5.88, 5.56 | 5.3 | 23.2, 23.7 |
| Time slices of 100 µs for the threads on a receipt's path | 6.39, 5.78 | 5.5 | 22.2, 27.1 |
| A receipt that nobody waits for shares the next sync | 5.76, 5.52 | 5.4 | 20.4, 23.7 |
| Propose on the parent's commit certificate | 5.84, 5.58 | 6.2 | |
| On its durable lock | 5.65, 5.71 | 6.4 | |
| On its lock | 6.16, 6.12 | 7.1 | |
| On the certificate, and without the receipt's sync, which is unsafe | 4.73, 4.78 | 5.9 | |
| `SCHED_IDLE` for mirrors and scrubbers | | | 17.8, 25.4 |
| A receipt every 30 ms instead of 10 while nobody waits | | | 21.4, 23.7 |
| Forward to the leader up to 128 KiB | | | 20.1, 23.3 |
| At most one small block per 8 ms | | | 19.3, 25.5 |

**A wrong guess:** a simulation had promised 18% from proposing on the lock. It is slower, and takes a third more CPU time: the consensus thread is already 59% busy, and each validator's syncs queue behind each other.
The host's drift exceeds every difference in `six-centers`. `SCHED_IDLE` may gain something, but lets a busy machine starve its mirrors and repairs.

## What stands in the way

`nominal` stays at 0.98 of a96668e5, against a target of 0.75. Even the unsafe variant reaches only 0.87 of the product. A receipt still takes three rounds of votes, each with a sync and four verifications, and more blocks only queue.
What is left is the commit certificate as the receipt, which removes a round and a sync. It changes every proof format and the evidence of a fork, and was not built.
`six-centers` stays at 0.83, against 0.65. Its consensus threads wait longer for a core (42% of the time) than they run (30%), and any saving becomes more blocks.
