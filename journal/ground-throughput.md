# What limits one center's throughput

## Problem

On seven 4-core machines, `saturation` and `unbatched` left a third of the cores idle, and the consensus thread took 0.55 cores at `nominal`.
On one machine, `saturation` had a p99.9 of more than ten times its median.

A temporary build logged, per validator and second: the send window, the time from release and from proposal to commit, the blocks in flight,
and the count and duration of jobs, syncs and probes. "Seven machines" are virtual, on a tunneled network without a cap. Runs there last 5 or 6 s, and
`saturation` has 20 burns/s. Runs that explored a variant verified every receipt, and skipped the comparison of the seven logs.

The result was 1,836,000 entries/s in `saturation` against 1,698,000 at `10e8ad4`, and 67,000 against 70,000 in `unbatched`, which was 3 to 9% slower in all three pairs.
The [second round](ground-bottlenecks.md) continues from there.

## Roofline

Cores of a typical follower on seven machines, measured. The last row is an estimate that scales them to 4 cores.

| Threads | `saturation` at 1,840,000/s | `unbatched` at 69,000/s |
|---|---|---|
| Consensus | 0.57 | 0.56, or 8 µs per entry |
| Verification and hashing | 1.03 | 1.45, or 21 µs per entry |
| Clients, logs and scrubber | 0.26 | 0.18 |
| Tunnel, virtual disk and steal time | 1.1 | 0.9 |
| Idle | 1.0 | 0.9 |
| Entries/s with no idle time | 2,450,000 | 89,000 |

So the targets of 2,500,000 and 120,000 are at and above the roofline of these machines, and no controller reaches them. In `unbatched`, a quarter to
a third of the verification is point decompression. Its closed loop also holds only 3,200 entries, so 120,000/s needs a mean latency of 27 ms at
full load, where `nominal` takes 17 ms.

## The tail: two validators always fell behind

In each of six runs on one machine, one or two validators fell behind until their clients left. The others committed a block
20 to 35 ms after its proposal, and these took 200 to 600 ms. On seven machines, a lagging validator's consensus thread took 0.8 to 0.9 cores while its
job pool took half of the usual time, and it ran almost no hashing job.

A block's leaves were hashed in the pool only if the block was validated. A validator that the quorum does not need often gets the certificate
before the block, and rightly skips the validation. The append then hashed on the consensus thread, which made the next block later still.
The job now also starts when the block goes to the write-ahead log.

| That change alone | Thousand entries/s | p99.9, ms | Client failovers |
|---|---|---|---|
| One machine, before | 2,319, 2,419 | 2,111, 2,314 | 14, 20 |
| One machine, after, on another allocation | 2,555, 2,421 | 245, 266 | 0, 0 |
| Seven machines, before; after, one pair | 1,435; 1,716 | 695; 328 | 0; 0 |

## The idle cores: the send window

The windows hold the commit latency at 30 ms, of which an idle center on this network needs 10 to 17. A higher target buys little, and its queue delays
every burn. Single runs on seven machines, in the last seconds of the load:

| Target | Committed weight, MiB/s | Idle cores |
|---|---|---|
| **30 ms (kept)** | 67 | 1.1 |
| 50 ms | 78 | 1.0 |
| 70 ms | 85 | 1.0 |

The runs at 50 and 70 ms did not finish in their time slot. In the one that was examined, a validator with a slow disk had fallen behind.

## `nominal`: the pipelining of small blocks is removed

The [block pacer](ground-latency.md#pipelining-by-the-measured-round-trip) raised the block rate between machines from 140 to 430 per second, and a block costs the consensus thread about 1 ms.
Three alternating rounds on seven machines; the cores are those of the median validator.

| Variant | p50, ms | p99, ms | Consensus thread, cores |
|---|---|---|---|
| `10e8ad4`: a block every 2 ms | 18.2, 16.6, 16.9 | 29.0, 25.2, 25.4 | 0.53, 0.57, 0.57 |
| A block every 6 ms | 17.3, 17.2, 18.3 | 27.2, 27.5, 29.0 | 0.39, 0.38, 0.39 |
| **No pacer (chosen)** | 20.0, 16.7, 15.9 | 32.0, 26.7, 26.1 | 0.32, 0.34, 0.34 |

The leader takes 0.39 to 0.41 cores. These runs do not resolve a difference in latency. Two earlier single pairs gave the pacer 1.3 ms and nothing at p50, and nothing at p99.
The series that introduced it had shown a gain of 5 ms at p50, on an allocation where a receipt without it took 23 ms, so a slower network may lose that much.
Commit `10e8ad4` has the pacer.

## The result on one machine

Three alternating runs of 4 to 9 s, on a slower allocation with a contended host. Every run passed the workload's checks.

| Figure | `10e8ad4` | `231514ba` |
|---|---|---|
| `saturation`, thousand entries/s | 1,879, 2,055, 2,054 | 1,994, 2,080, 2,196 |
| Its p99.9, ms | 1,308, 772, 413 | 292, 267, 278 |
| `unbatched`, thousand entries/s | 87, 90, 96 | 84, 86, 93 |
| `nominal`, p99 in ms | 8.8, 8.5, 8.1 | 8.6, 8.8, 9.3 |
| `failover` with faults 3 s apart, longest stall in ms | 292, 294, 374 | 209, 135, 140 |

## Tried without a resolved gain

Single runs unless there are two figures.

| Variant | Result |
|---|---|
| `unbatched` with a fixed window of 2 MiB | 65,000 against 57,000/s on a slow allocation. On a faster one, a target of 50 ms gave 69,000 against 69,000. |
| `unbatched` with smaller blocks; smaller jobs; three bursts per window | 60,000 against 65,000; 58,000 against 57,000; 68,000 against 69,000 |
| A nice value of 15 for the job pool | `unbatched` 60,000 against 57,000; `saturation` 1,531,000 against 1,368,000, within that allocation's noise |
| The consensus thread pinned to its own core | `unbatched` 27,000 against 50,000 |
| Large frames decoded on the service threads | 0.08 cores less on the consensus thread, 0.11 more there, and 74 against 78 MiB/s |
| An admission queue of at least 2 MiB | no refusals in the closed loop; p99.9 of 233 and 237 against 245 and 266 ms |
| Equal windows, and no lower target for the leader | the same p99.9, and 4 ms more for the median burn |

rustls reads 4 KiB per system call, so a buffer of 64 KiB now lies below it. All variants above had it; its gain by itself was not measured.

## Wrong guesses

- **The tail comes from unfair windows or from refusals.** A fixed, equal window left the p99.9 at 2.2 s.
- **The lagging thread is blocked, because it uses only half a core.** The first CPU samples included a second before the load began. Pinning and
  nice values were tried for that reason.
- **The tunnel's system calls doubled the CPU at `nominal`.** The kernel had 28% of that thread; the block rate was the cause.

## `Overloaded` with four submissions outstanding

`catch_up_from_empty_and_old_disk_and_then_vote` twice failed with `Overloaded` on a busy machine. Only the client's wait prediction can return that error
for so few submissions. A validator refuses one when several clients, or copies sent after a failover, fill its 1 MiB. The client's window then falls to 1 or 2, and any stall of
250 ms within 5 s made it refuse its caller. It now does so only with at least 8 pending submissions. The cause was found by reading;
`accept_few_submissions_during_stall_after_overload` covers it.
