# Why seven machines do not reach 2,500,000 and 120,000 entries/s

## Problem

After [the first round](ground-throughput.md), `unbatched` was 3 to 9% slower than at `10e8ad4`, a quarter of the cores stayed idle, and nine runs had
reported a violation that nobody had read.

"Seven machines" have 4 virtual cores each, on a tunneled network. Their speeds differ, the fifth fastest sets the pace, and the same build varies by about 7%
between runs. Exploring runs took 5 or 6 s and verified every receipt, but skipped the comparison of the logs. Commit `a9f32551` has the `X_` switches named below.
The first profiles used the first round's temporary build, which is not in this history. [The measurements](earlier-measurements.md#seven-machines) have the result.

## The violation

It read `P1: acknowledged entries are lost (count 6473984)`, beside warnings that the validators had closed their connections. The comparison of seven logs took
about 25 s after 6 s of load, and the script had killed the validators after 12 s in all. With validators that wait for the generator, all 29 checked runs found every entry in all seven logs.

The checker was wrong to call that a loss. Such a run still fails, and now says that the entries are unverified, and why. Four concurrent requests per validator
shorten the comparison by about a third.

## Roofline

Cores of one follower, from `perf record -a`, before this round's changes.

| Work | `saturation` at 1,750,000/s | `unbatched` at 72,000/s | `nominal` |
|---|---|---|---|
| SHA-256: 5.1 compressions per batched entry, at about 60 ns | 0.59 | 0.07 | 0.01 |
| Clients' signatures: 34 µs each in batches of 8, 21 µs in batches of 73 | 0.24 | 1.5 | 0.03 |
| The rest of the job pool: encoding, copies, interrupts | 0.47 | 0.35 | 0.01 |
| Consensus thread without SHA-256; its system calls; its AES-GCM | 0.60; 0.16; 0.03 | 0.61; 0.13; under 0.01 | 0.40; 0.10; under 0.01 |
| Clients' connections, both logs, scrubber | 0.32 | 0.12 | 0.13 |
| Tunnel and virtual devices | 0.57 | 0.35 | 0.46 |
| Idle | 1.16 | 0.99 | 2.95 |
| Entries/s with no idle time (estimate) | 2,460,000 | 96,000 | |

| Resource | Measured alone | Entries/s that it allows in `saturation` |
|---|---|---|
| Link, all to all | 256 to 362 MB/s received, for 2.3 cores | 7,000,000 |
| Disk, 512 KiB with a sync | 0.4 to 1.2 ms in place, 1.3 to 4.2 ms when the file grows | 2,500,000 on the slowest machine, 4,000,000 on the median one |

## Why cores stay idle

A closed loop delivers its outstanding entries once per latency. A receipt takes eight network hops and two syncs in sequence. A round trip of 2 ms becomes 5 to 9 ms under
load, and a sync of 1 ms becomes 2 to 4 ms.

- **`unbatched`** has 3,200 entries outstanding, so 120,000/s needs 27 ms. **With no client signature verified at all** (`SKIP=7`) it reached 99,000 to 111,000/s,
  with 1.7 cores idle. No cheaper verification can meet the target on this network.
- **`saturation`** is held at 30 ms by the send windows. At 60 ms it reached 2,370,000/s, but the slowest validator fell behind, and the p99.9 was 1.3 s.
- Work arrives in bursts of one block. Even with a fixed window of 1 MiB, 0.6 to 0.9 cores were idle, while the consensus thread waited for a core a quarter of the time.

## What each change gains by itself

Thousand entries/s. Figures in the same position are from the same round. One machine has 32 cores, and runs of 4 s.

| Change | Seven machines | One machine | Kept |
|---|---|---|---|
| Whole turns of 32 KiB, in jobs of 256 KiB (`TURN`, `WHOLE`, `JOBW`, `MSGW`) | `unbatched` 64, 64, 65 to 70, 70, 70 | `unbatched` 109, 114, 102 to 121, 121, 106 | for small submissions |
| Clients sign with AWS-LC and hash leaves once | the generator's cores in `unbatched`: 3.1 to 1.9 | 4.6 to 2.9 | yes |
| One encoding per submission, and aligned writes | not measured alone; the passes and copies were about 3% of a machine | | yes |
| A target of 40 ms | `saturation` 1,886, 1,759, 1,986 to 2,012, 1,988, 2,114; a burn's median 45 to 58 ms | no gain; a burn's p99 65 to 74 ms; p99.9 up to 408 ms | as `target_latency_ms` |
| A second connection for submissions, off the consensus thread (`cef7682f`) | `unbatched` 70, 70 to 64, 65; `saturation` 1,787, 1,782 to 1,709, 1,496 | `unbatched` 114, 119, 105 to 109, 114, 102 | no |
| No pass over all queues after each input (`39643b2e`) | `unbatched` 74, 69 to 70, 70 | 117, 118, 103 to 114, 119, 105 | no |
| Blocks of 1 MiB (`MAXW`, `STEP`) | a third fewer blocks; 0 to 5% more entries | `saturation` 2 to 5% more | no: it changes a validity rule |
| Short scheduler slices for the consensus and log threads, long ones for the pool | about 3% over eight pairs, from −3 to 10% | | no: it needs unsafe code |
| The AVX-512 backend of curve25519-dalek | `unbatched` 73 to 81, one pair | a quarter less time in a loop | no, for the [earlier reason](ground-signatures.md#removed) |

The generator's figures include the whole turns. With all kept changes, `unbatched` gave 70, 64 and 64, against 64, 61 and 59 before this round, and 62, 62 and 64 at `10e8ad4`.

A turn of 16 KiB held 15 small submissions, and every burst and job cut one short. Each part got its own receipt, and the client answered it with as many
submissions, so parts never merged again. A block had 43 runs, and has 25 with whole turns. The cause of the earlier loss against `10e8ad4` was not isolated.

Whole turns have two limits. A burst above twice its size kept a minimal window from ever opening, which `open_window_although_network_is_slower_than_target_latency` caught.
And extending bursts by large submissions lowered `capped` to 617, 627 and 630, against 672 to 681 at `10e8ad4`.

That series ran on a quiet host, before the second limit was added. It gave 115 to 118 against 105 to 110 in `unbatched`, 2,401 to 2,518 against 2,511 to 2,714 in `saturation`,
and a p99 of 8.2 to 8.3 against 7.4 to 8.5 ms in `nominal`, and of 26 to 30 against 26 to 74 ms in `six-centers`. On fresh virtual machines, the first run was the slowest or nearly so;
the final series' warm-up gave 1,404 in `saturation`.

## Designs that were not built

| Design | Why not |
|---|---|
| One signature for a client's pipelined submissions | That is a batch, which `saturation` measures. Mirrors and auditors of `10e8ad4` verify one signature per stored record. |
| A covering signature beside the individual ones, which only the origin verifies | One faulty origin and a client could store a signature that no catch-up or audit accepts. |
| Three validators verify each signature, and attest it (Mir-BFT) | Its upper bound (`SKIP=4`) is 90 against 73, before its extra hop. Three faulty validators could then forge an entry, where five are needed today. |
| Merging the terms of one key | ed25519-zebra does so already. |
| Ed25519 with one signature per vector lane | commonware's is marked alpha, and verifies only namespaced messages. ed25519-simd 0.1 has no fallback for other processors. |
| SHA-256 in 16 lanes | tape-sha256 0.2 takes 58 instead of 90 ns per node, about 4% of a machine. It is too young to compute the log's root. |

## Wrong guesses

- **The consensus thread is the bottleneck, since it runs or waits for a core 85% of the time.** The second connection took 0.17 cores off it, and throughput fell. Its wait for a core
  rose by nearly as much, and each submission crossed two more threads. Moving all sockets off it (`IO`) gained nothing either.
- **The release profile's overflow checks slow the curve arithmetic.** The difference was within the noise.
- **Messages per block dominate, since `nominal` takes a whole core.** Under load they share system calls, and larger blocks gained little.

## An unloaded latency near the target

[bug-send-window](bug-send-window.md) has the later fix. A window learns the unloaded latency only at its minimum size. If that latency is just below the target, the window settles slightly above the minimum instead. On virtual
time, with 1,000 submissions of 10 kB offered per second, one-way delays up to 4 ms and from 6.5 ms commit at least 988. A delay of 5 ms commits 255, and one of 6 ms 903; before this round, 336 and 100.
Adding to the window only while it is on time changed nothing in the one variant tried. Taking the first commit's latency as unloaded was not built: after a start under load, it would keep a queue on a slow link for good.
