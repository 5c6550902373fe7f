# Measurements of earlier commits

These figures were not repeated for the [release](release-measurements.md): they need many machines, a temporary build or more time than there was.
Each stands as it was measured, with its method, and with its commit where that was recorded. [Performance](../docs/performance.md) has the current figures.
Unless a section says otherwise, the build is a release build, and the machine an otherwise idle virtual machine with 32 AMD EPYC cores. Bold figures missed their target.

## Planning

    tools/benchmark_planning.py generated --seed-count 4 --expedited-count 0 --option=--time-limit=40s

Simulated hours of waiting, p50 / p99, on the default fleet of `orbital plan generate` (31 satellites, 6 centers, 96 hours).
[Witness votes](../docs/protocol/root-protocol.md#witness-votes) are the default; `--finality two-phase` selects two phases.
Within a mode, each row adds one step to the row above. A row pools 4 runs of 300 burns. The *combined faults* are 5% of passes missed, 12 hours in which
one station hears nothing, a daily restart of a center, and two dead satellites.

| Step | Root proof | On board | Root proof, combined faults | On board, combined faults |
|---|---|---|---|---|
| Two phases: a conventional schedule | 5.25 / 6.58 | 6.93 / 10.85 | 6.13 / 9.18 | 8.05 / 13.45 |
| `plan optimize`, with as many passes | 3.34 / 3.71 | 4.60 / 7.00 | 4.08 / 6.13 | 5.51 / 10.67 |
| [Rebooking](../docs/planning.md#rebooking), with at most 3% more | 3.18 / 3.83 | 4.17 / 6.58 | 3.47 / 4.58 | 4.49 / 7.71 |
| Witness votes: a conventional schedule | 2.67 / 3.44 | 4.32 / 7.77 | 3.13 / 4.84 | 4.99 / 10.31 |
| `plan optimize`, with as many passes | 1.69 / 1.93 | 2.86 / 5.40 | 2.04 / 3.34 | 3.50 / 8.29 |
| Rebooking, with at most 3% more | 1.66 / 1.93 | 2.76 / 4.76 | 1.77 / 2.28 | 2.70 / 5.68 |

Each figure is the median of three optimizations on 32 AMD EPYC cores: at commit `6c6075fd` with two phases, and at `59c83e23` with witness votes.
Under combined faults with rebooking, the p99 wait for the proof ranges from 4.41 to 4.60 h and from 2.26 to 2.34 h.

In a model with instant transfers, 648 satellites over 42 sites of two antennas had all 750 burns of a storm on board within their 6 hours, under combined faults. The planner's
call of each minute took 0.41 s of CPU time at p99, and at most 0.63 s. That day needed no renewal, which makes up to 3 million moves instead of 100,000.

## Optimized plans

The [three fleets](../docs/performance.md#planning), with witness votes, after `plan optimize --witness-votes` on 8 cores, and without rebooking. A cell pools 5 runs.

| p99 | Inclined orbits | Polar orbits | No crosslinks | Targets |
|---|---|---|---|---|
| No faults: the wait over the conventional schedule's floor | 0.310 | 0.300 | 0.460 | 0.32, 0.32, 0.47 |
| Combined faults: the wait in hours | 3.19 | **3.34** | 3.80 | 3.5, 3.3, 4.5 |
| The greatest sweep ratio of the eight cases | 1.01 | 1.02 | 1.01 | 1.05 |

## Satellite disk

The largest satellite disk, with all three copies of each record, was 271 kB over 9 days and 212 kB over 60 days of the `random`
shape, each with 300 commands. Over a [year](#a-year-and-a-soak) it was 404 kB.

## Real processes

`tools/benchmark_wan.py` runs the scenarios in `scenarios/wan/` [on many machines](../docs/testing/testbed.md#on-many-machines), at speed 120 and with
`workloads/six-centers.toml` (20,000 entries/s per center). Each has 100 burns, and a row is one run at commit `44a13f2c`. With 6 centers, each
validator and gateway has a 2-core virtual machine, and round trips take 80 to 150 ms. With 24 centers and 301 satellites, each center has
one with 8 cores, and they take 120 ms. The network is tunneled, with an MTU of 1,500 and BBR; the machines' speed varies by up to a factor of 2.
All runs had witness votes (`--finality witness` among the options for `cluster init`).

| Run | Wait for root finality, p50 / p99 (min) | Simulator | p99 ratio | Target | Mean excess (min) |
|---|---|---|---|---|---|
| 6 centers | 189.1 / 229.7 | 186.1 / 225.6 | 1.018 | 1.05 | 4.3 |
| The same | 189.3 / 230.0 | | 1.019 | 1.05 | 4.3 |
| The leading gateway's machine is destroyed | 237.7 / 257.6 | 234.3 / 257.2 | 1.002 | 1.10 | 4.1 |
| Its site loses power for 21 mission minutes | 189.6 / 229.7 | 186.1 / 225.6 | 1.018 | 1.10 | 4.4 |
| 24 centers | 158.1 / 164.5 | 154.6 / 160.0 | 1.028 | 1.05 | 3.5 |

Every burn became root-final, every receipt matched the validators' logs, and no run broke a promise. The runs end before about
half of the burns are on board. The excess is wall time multiplied by the speed: about 1 s until a burn is in a root block, and 0.3 to 0.8 s in
the pass of the last vote. The [journal](real-process-runs.md#every-minute-of-the-excess) has each stage, and other speeds.

In the run with the power loss, 32,086 of that center's 4.2 million entries were rejected, and the lag of its mirror reached 12.4 s.

| In those runs | Target | 31 satellites | 301 satellites |
|---|---|---|---|
| Pass, p99 in kB | 200 | 125 to 156 | **341** |
| Satellite memory, MiB | 64 | 22 | 34 |
| The worst satellite's CPU time, its start included, divided by its few passes, s | 1 | 0.6 to 0.9 | **2.5** |

One run of 96 hours at speed 400, without a workload, had the planner service and the [combined faults](#planning) on the inclined fleet. Its p99 was
2.10 h for the root proof and 4.11 h until on board. That is **0.301** of the two-phase floor, against a goal of 0.30; its passes allowed 0.293.
The [journal](rebooking.md) has two slower runs on machines that lacked CPU time.

A satellite stays below 64 MiB while it receives and loads an image of 64 MiB and one of 8 MiB
(`cargo test --test integration load_largest_image -- --nocapture`; a test build).

## Space links

One pass of 480 s at 2,000 bytes/s with 20 ms delay and a bit error rate of 1e-6, on virtual time. Jitter delays every
wake-up of both nodes by a random time; 6 s is 10 ms at 600 times real time.

    cargo test -p orbital-emulator --test integration pass_protocol:: -- --nocapture

| Frame loss | Jitter | Bytes sent per message byte (50 kB each way, 20 seeds) | Share of capacity delivered (saturated, 1 seed) | One-way messages delivered (20 seeds) |
|---|---|---|---|---|
| 0 | 0 | 1.08 | | |
| 2% | 0 | 1.11 | 91% | 1,358 of 1,358 |
| 2% | up to 6 s | 1.11 | 89% | |
| 15% | 0 | 1.29 | 79% | 1,340 of 1,358 |

With real signatures, a satellite of 648 verifies the blocks and two certificates of a pass in 33 ms for 20 blocks of 2 endorsed anchors, 67 ms for 34 of 4,
and 86 ms for 34 of 9 from 42 centers. These are the least of nine runs on a loaded machine: `cargo test -p orbital-root measure_pass -- --ignored --nocapture`.
Whole passes in a storm take 95 ms at p50 and **154 ms** at p99, against a target of 100 ([method](pass-bytes.md#a-satellites-cpu-time)).

## Ground ledger on one machine

At commit `a381c04b`, three runs of `failover` for 12 s:

| Stall, ms | Target | Measured |
|---|---|---|
| After a kill | 60 | 13 (13 to 16) |
| After a pause; an isolation | 250 | 98 (96 to 98); 137 (137 to 139) |
| When the leader returns | none | 8 to 14 |

These were measured at earlier commits, most at `32725c8`, which had neither mirrors nor dissemination:

| Workload | Figure | Target | Measured |
|---|---|---|---|
| `slow-leader`: 50 ms more | p99 of the third second over that before; from the fourth on | 1.5 | 1.5 (1.3 to 1.9); 0.9 to 1.1 |
| `catch-up` | thousand entries/s | 1,000 | 1,141 (1,115 to 1,152) |
| | clients' p99 in the worst second, over that before | 2 | 1.3 (1.3 to 1.5) |
| `nominal` on 2 cores, 10 s | p50; p99, ms | holds the rate | 22 (20 to 25); 43 (43 to 47) |
| | view changes | no storm | 0 |
| `saturation` on 2 cores, 8 s | thousand entries/s | | 279 (245 to 316) |
| | view changes | no storm | 1 (1 to 3) |

A block costs the consensus core 84 messages, and 188 to 197 µs of CPU per validator, of which all but 8 µs are signatures
(`cargo run --release -p orbital-bft --example measure_core`, three runs).

At commit `179ba77b`, in one run each: `capped` (200 Mbit/s) took 590,000 entries/s with a burn's p99 of 34 ms, against targets of 450,000 and 50 ms.
`overload` had no view change, a longest stall of 24 ms and a p99 of 778 ms, against targets of 250 and 1,000 ms.

## Limits

Commit `179ba77b` on one machine. The targets are no rejected entry or failed read, no stall above 250 ms, and a proof's p99 of 50 ms. No run rejected an entry or failed a read.

| Workload | Runs | Receipt p50; p99, ms | Proof p99, ms | Longest stall, ms |
|---|---|---|---|---|
| `many-clients`: 2,000 unbatched clients at up to 40,000 entries/s, the leader killed | 1 | 21; 50 | 19 | 19 |
| `bursts` of 200,000 entries/s, the leader killed in each | 1 | 9.6; 18 | 6.6 | 24 |
| `long-log`: 5,000 proofs/s for 10 s over 240 million entries; 430 million exceeded the disk | 1 | 6.3; 14 | 4.5 | 40 |
| `archived-log`: the same over 40 million, nine tenths of them only in shards, in local directories and the page cache | 1 | 6.8; 9.8 | 4.4 | 7 |
| `six-centers` with all 42 validators on 11 cores, the worst of each figure | 3 | 227; 676 | **207** | 220 |

## Seven machines

Runs of 6 s with `workload run --cluster`. Each validator has a 4-core virtual machine, and the clients an eighth with 8 cores. The network is
tunneled, with a round trip of 2 ms when idle, and the machines' speeds vary by up to a factor of 2. The median and range of three alternating runs,
after one to warm up. The [journal](ground-bottlenecks.md) explains the misses.

| Workload | Figure | Target | Measured | `10e8ad4` | `target_latency_ms = 40` |
|---|---|---|---|---|---|
| `nominal` | p50, ms | | 19.1 (17.0 to 20.5) | 18.8 (16.8 to 21.3) | |
| | p99, ms | | 32.6 (24.9 to 38.0) | 31.2 (25.0 to 35.5) | |
| | consensus thread of the median validator, cores | 0.33 | **0.36** (0.35 to 0.38) | 0.60 (0.59 to 0.60) | |
| | that of the leader | 0.33 | **0.38** (0.36 to 0.38) | 0.60 (0.60 to 0.66) | |
| `saturation` with 20 burns/s | thousand entries/s | 2,500 | **1,886** (1,759 to 1,986) | 1,502 (1,397 to 1,517) | 2,012 (1,988 to 2,114) |
| | p99.9, ms | | 428 (383 to 475) | 1,729 (900 to 2,047) | 405 (380 to 425) |
| | a burn's receipt, p99 in ms | 50 | **78** (58 to 84) | 66 (55 to 68) | 86 (81 to 104) |
| `unbatched` | thousand entries/s | 120 | **64** (64 to 70) | 62 (62 to 64) | |

## A long log

One `nominal` run of 30 minutes at commit `bb6db6a`, from 171 to 207 million entries, where seven copies nearly filled the disk. The
machine's host was busy, so compare it with the two 30 s runs on an empty log around it, and not with the tables above.

| Log | p50, ms | p99, ms | p99.9, ms | Read p99, ms | Cores | Memory, MiB |
|---|---|---|---|---|---|---|
| Empty, before | 5.9 | 12.2 | 15.2 | 2.7 | 0.76 | 150 |
| Long, 30 minutes | 6.2 | 15.5 | 22.4 | 3.1 | 0.81 | 205 |
| Empty, after | 7.6 | 16.8 | 20.6 | 3.4 | 0.76 | 142 |

## Several centers, with a machine per validator

Commit `bb6db6a` on 4-core virtual machines, with `workload run --cluster --center` on one more machine per site and 80 ms between
sites. The network is tunneled, and a round trip within a site takes at least 2 ms. The target assumes 1 ms, which was not available.

| Load | Figure | Target | Measured |
|---|---|---|---|
| `nominal`, 10 s, six centers: median and range | p50, ms | | 16.7 (14.1 to 21.2) |
| | p99, ms | 10 | **30.7** (21.4 to 48.0) |
| `saturation`, 10 s, one run each | million entries/s in 1, 3 and 6 centers | proportional | 1.14, 3.92, 7.56 |
| The same while the leader's machine is destroyed; loses power; is cut off | longest time without a receipt, ms | | 91; 110; 194 |

## Faulty leaders

`workloads/faulty-leaders.toml` for 7 s with each [`strategy`](../docs/testing/workloads.md), on one machine at commit `f3079fc`. The leaders of the first two views turn faulty after 2 s.
All 20,000 entries/s were acknowledged in every run. The p99 is that of one second, in ms, and the range is over three runs.

| Strategy | View changes | Worst p99 | Worst p99 from 3 s after the fault |
|---|---|---|---|
| `placeholders` | 2 | 130 | 8 to 10 |
| `late-proposals` | 2 | 70 to 85 | 9 to 10 |
| `tiny-blocks` | 1 to 2 | 141 to 692 | 8 to 12 |
| `censor` | 2 | 1,027 to 1,735 | 9 to 11 |
| `periodic-stalls` | 0 | 119 to 121 | 118 to 121 |
| `message-loss` | 0 | 77 to 200 | 65 to 75 |

## Twice the capacity

Three runs of [`tools/benchmark_ground.py overload`](../docs/testing/workloads.md#benchmarks) with `--duration-s 8`, at commit `32725c8`.

| Figure | `saturation` | `unbatched` |
|---|---|---|
| Throughput over capacity | 0.99 to 1.02 | 0.94 to 0.96 |
| Peak memory of a validator, MiB | 350 to 367 | 140 to 142 |
| Other clients beside the busy one: refused entries; p99, ms | 0; 39 to 41 | 0; 23 to 24 |

## Comparison with etcd and Simplex

The same entries, batches and arrival times, with fsync and without reads, on the same seven 4-core virtual machines at commit `15775de`. Their network is
tunneled, with a round trip of about 3 ms, and their speed varies. The median and range of three runs; the factors are Orbital's advantage, with a target of 2.

| Workload | Figure | Orbital | etcd 3.5.30 | Factor | Simplex | Factor |
|---|---|---|---|---|---|---|
| `nominal`, 10 s | p50, ms | 18.9 (17.2 to 21.4) | 17.5 (12.4 to 19.0) | | 41.2 (39.6 to 42.1) | |
| | p99, ms | 29.8 (28.0 to 33.4) | 45.2 (25.6 to 54.0) | **1.5** | 59.6 (57.9 to 60.6) | 2.0 |
| `saturation`, 5 s | thousand entries/s | 1,722 (1,662 to 1,847) | 126 (118 to 127) | 14 | 1,087 (993 to 1,161) | **1.6** |
| The same at 1,000 Mbit/s | thousand entries/s | 1,716 (1,632 to 1,780) | 125 (89 to 138) | 14 | 581 (577 to 581) | 3.0 |

etcd tolerates crashes only, and ran without TLS or signatures; its 3.6 and 3.7 lines were not measured. Simplex is the BFT protocol of commonware-consensus 2026.10.0,
under a minimal application whose leader broadcasts each block. The systems ran alternately, except for Simplex's `nominal` runs, whose factor of 2.0 is within
the noise of the target. The [journal](ground-peers.md) has the settings and every run.

## A slow follower

p99 of receipts at 20,000 entries/s, one figure per run of 10 to 12 s.

| Setup | Healthy | One follower impaired |
|---|---|---|
| `slow-follower.toml` on one 8-core machine, +50 ms for 6 s | 10 to 26 ms, by second | 23, 23 and 38 ms |
| `nominal.toml` on seven 4-core machines | 32 ms | 5% loss: 28 and 36 ms; 200 disk operations/s: 31 ms |

## Mirrors

A log has two mirrors. After 30 s of `six-centers`, the 42 validators' mirror directories hold 2,139 MiB, of 4,053 MiB in all. With the one mirror of
`59c83e23` they hold 1,070 of 2,985 MiB (`du` after `workload run --keep-directory`, commit `6c6075fd`, three runs each, equal within 1 MiB).
A center's validators send 14.96 Mbit/s (14.95 to 14.97) to those of other centers, against 7.55 (7.55 to 7.56). That is the sum of `response_bytes` in their logs
with `ORBITAL_LOG=orbital_validator::transfer::links=trace`, so it omits requests, TLS and TCP (commit `007ae8e8`, three alternating runs each).
The other figures of this section were measured with one mirror.

A center's log grows by 7 Mbit/s. Figures for 6 and 24 centers are from the [runs above](#real-processes) without faults, unless they are marked as earlier
than that commit. The capped links
have three centers of one 8-core machine each, and three runs. The table has the median and range over centers and runs. The lag is the upper bound that the
fifth best validator of a [mirror](../docs/mirrors.md) reports.

| Figure | Target | Measured |
|---|---|---|
| WAN egress per center, 6 centers of one machine each, runs of 70 s (earlier), Mbit/s | 11 | 8.1 (8.0 to 8.2) |
| The same, 24 centers | 35 | 23.9 (22.8 to 24.9); root finality starts after half of the run |
| Median lag: 6; 24 centers, s | | 1.0 (0.9 to 1.1); 1.0 (1.0 to 1.1) |
| Median lag on 20 Mbit/s, s | 2 | 1.05 (0.93 to 1.32) |
| Largest lag: 6 centers; 24; on 20 Mbit/s, s | 5 | 2.1; 2.4; 2.9 |
| Catch-up of 4 to 7 million entries on 100 Mbit/s, from the validators' start, in Mbit/s at 350 bits per entry | 80 | **66** (58 to 67) |
| Receipts' p99 with; without mirrors, 6 centers, a 4-core machine per validator, runs of 38 s (earlier), ms | ratio 1.10 | 29.4 (21.6 to 51.7); 29.0 (20.9 to 48.7) |
| The same, 24 centers, a machine per center, one run of 175 s each; one center is missing without mirrors | ratio 1.10 | **159** (54 to 2,136); 117 (31 to 1,798) |

At 24 centers, about 0.05% of the entries were rejected both with and without mirrors, all on machines that lost 8% or more of their
CPU time to the hypervisor. The [journal](mirror-lag.md) has the causes of the two misses.

The loss of a center: one run at 20,000 entries/s per center, with a 2-core virtual machine per node and round trips of 80 ms between three
centers. The [journal](mirrors.md#a-center-destroyed-on-separate-machines) has the method.

| After all eight machines of a center were destroyed | Result |
|---|---|
| Root-final entries lost | 0 of 1,323,520 |
| Acknowledged entries lost | 3,887, from the last 0.19 s |
| Entries kept as `orphaned` | 15,844, or 0.8 s of load |
| Reads of surviving entries from the mirror | 848 of 848 with a proof; median 81 ms, maximum 2.2 s |
| First receipt after the [new nodes](../docs/mirrors.md#rebuild-a-destroyed-center) start | 0.8 s |

## 648 satellites

    orbital scenario generate $(cat scenarios/constellation/storm.args) --seed 7311 --output-directory D
    orbital scenario run D/scenario.toml --report R

One simulated run each at 179ba77b, on an overloaded machine, under everyday faults and with witness votes. None had a violation.

| Run | p99 hours: proof; on board | Timed burns on time | Pass p99, kB | CPU s; MB |
|---|---|---|---|---|
| Target | 2; 5 | 99.5% | 50, or 100 with 42 centers, the planner or uploads | 103; 1,000 for the storm |
| `everyday.args` | **2.9**; **10.6** | 69 of 69 | 47 | 91; 412 |
| The same with 42 centers | **2.9**; **10.6** | 69 of 69 | 90 | 599; 1,963 |
| `storm.args` | **2.8**; **some never** | **512 of 616** | 49.6 | **121**; 544 |
| The same in two phases | **5.2**; **some never** | **217 of 616** | 39 | 97; 491 |
| `storm.args --planner` | **2.3**; 3.9 | 616 of 616 | 62 | **399**; 651 |
| `uploads.args`, two days, at c9cf24b9 | 3.1; 7.1 | 297 of 297, and **83,759 of 83,780** routine commands | 57 | 943; 6,184 |

The storm's p99 wait for the proof is 2% above what its flown passes allow, and 4% with the planner. The late routine commands had no flown pass.
A planner's search in the storm takes 0.5 CPU s at p99, by `perf` samples of 562 searches.

## Archives

Test builds of commit b63fe625 on an overloaded machine. The journal has the methods and all runs: [shards](archive-shards.md), [snapshots](log-snapshots.md), [audits](audit-and-disk-growth.md).

| Figure | Target | Measured |
|---|---|---|
| Copies of an old entry in three centers, hashes included | 7 | 7.02 |
| Proof of an archived entry, S3 on loopback: p50; p99, ms | | 3.2; 12.1 |
| Median time until a new disk votes, at 1.1; 10.9 million archived entries, s | ratio 1.2 | 1.8; 2.0 |
| Audit of 7.7 million entries; of 1% more with `--progress`, s | | 7.7; 0.27 |

## Fork resolution

One run at commit `9cb0513`. [Storage](../docs/protocol/storage.md#forks) describes the steps. The slowest proof took 10.9 ms.

    orbital bench fork --entry-count 430000000 --fork-index 10000001 --winning-count 30000000

| Figure | Target | Measured |
|---|---|---|
| Search, bytes and round trips | under 100 kB | 3,600 in 7 |
| Search | under 1 s | 4.9 ms |
| Rollback | under 1 s | 10 ms |
| Restart | under 2 s | 1.3 ms |
| Entry with proof, p99 | under 5 ms | 1.0 ms |
| Resident memory, both stores | under 512 MiB each | 177 MiB |
| Fetch of the winner, without signature checks | | 6.6 s for 20 million entries |
| Append, one thread, entries/s | | 4.7 million |
| Disk per entry | at most 64 bytes | 35.8 bytes |

## Plan changes

The bytes that a satellite receives outside [direct passes](../docs/protocol/links.md#direct-passes), before link framing: `difference_bytes` of `orbital plan update --json` on the default
plan of `orbital cluster init`, plus 120 per change. These figures were measured before changes became
[explicit edits](bug-plan-restatement.md), and understate the size: a moved pass is now a removal and an addition.

| Change | Satellites | Passes | Bytes |
|---|---|---|---|
| Cancel one pass | 31 or 301 | 1 | 131 |
| Move a week of passes by 2 s | 31 | 2,065 | 24,396 |
| The same | 301 | 20,284 | 245,951 |

## Campaigns, forecasts and dictionaries

A release build against 80 local nodes, on 32 cores with a load average near 100 from other work. Each time includes the
decoded review and its forecasts.

| `orbital campaign` | 200 commands (s), three runs | 2,000 commands (s), one run |
|---|---|---|
| `issue` | 0.9 to 1.8 | 9.9 |
| `status` | 1.0 to 1.4 | 7.8; over HTTP 0.3 |
| `approve` | 1.6 to 3.0 | 21 |

The [forecast](../docs/campaigns.md#forecasts)'s median absolute error at submission, as a share of the actual wait, with the median
signed error in parentheses where it exceeds 1%. Each scenario was measured with witness votes, 300 commands, and one 2 MB load with a successor for each satellite.

| Scenario | Root-final | At the target | Software load | Its successor |
|---|---|---|---|---|
| `reference` | 1.0% | 0.1% | 0.1% | 0.1% |
| `missed-passes` | 8.8% | 1.9% | 27% | 31% |
| `ten-byzantine` | 16% | 0.1% | 14% | 17% |

    cargo run --release -p orbital-simulator --example forecast_error scenarios/reference/scenario.toml 2000000

The [dictionary](../docs/dictionary.md) encoder gives the same bytes as Yamcs 5.12.8 for 2,659 packets of 138 commands, of the 148 in ten
third-party dictionaries from Yamcs and PeakSat. Of the others, 7 use an unsupported construct, 1 takes seconds where Yamcs
takes UTC, and 2 got no packet to compare (`cargo test -p orbital-xtce -- --ignored --nocapture`, with one directory per dictionary under
`ORBITAL_XTCE_DICTIONARIES`). The dictionaries are not in this repository: they are from PeakSat/yamcs-instance 01a29cf,
and `examples/pus` and `yamcs-core/src/test/resources/xtce` of yamcs/yamcs 5aa97d826.
It also agrees for 7,653 packets of all 383 cFS commands in `cfs-ccsds.xml` and `cfs.xml` of WindhoverLabs/yamcs-cfs. One of those is
refused, because its fixed length contradicts its entries.

A timed routine command in a [sequence](../docs/commands.md#sequences) of 50 takes 304 bytes of messages, up and down, and 350 with frames. The target is 250.
The figures are from [one simulated run](command-load.md#bytes) of `uploads.args`.

## A year and a soak

**A simulated year** of 31 satellites (`orbital scenario generate --days 365 --command-count 3650`, commit 01e389ec) executes every command without a violation, in 35 CPU minutes
and 2 GB. A day takes 3.0 CPU s around day 10, 5.9 s from day 41 to 70, and 5.7 s in the last month, which misses the target of 1.2 times the tenth day.

**The [soak](../docs/testing/promise-check.md#soak)**, in a test build, with 94 faults in an hour and a load average of 100 to 600 on 32 cores, has not passed. All 3.6 million
acknowledged entries were in the logs restored from the bucket. But 6 of 545 accepted timed commands were missed, and 5 last reads over HTTP got a retryable error; the overload is
the unconfirmed cause of both, and it hides any trend in latency. The validators' copies were not compared.

| At minute 20; 60 | Validator | Gateway | `serve` | Mission gate | Satellite |
|---|---|---|---|---|---|
| Memory, MiB | 225; 263 | 40; 98 | 184; 314 | 9; 11 | 14; 26 |
| Threads | 35; 40 | 4; 4 | 37; 38 | 10; 10 | 2; 2 |
| Disk, MiB | 58; 134 | 3; 6 | 22; 124 | 18; 21 | 2; 4 |

## Mission gate under faults

At 20,000 packets per second, one run each (`ORBITAL_TEST_PACKET_RATE=20000 cargo test --release --test integration finalize_every_digest -- --nocapture`):

| The gate's center | Packets sent, passed on, root-final and found by search |
|---|---|
| has two faulty validators, and is destroyed | all 873,250 |
| forks | all 353,651 |

## Pass prediction

The largest difference of a start or end between `orbital plan predict` and Skyfield. Both list the same passes.

| Fleet | Passes | Largest difference |
|---|---|---|
| Three fleets of 31 in low orbits, 6 stations, 96 hours, both in whole seconds | 13,073 | 1 s |
| 205 satellites of Planet (December 2018), 3 stations, 24 hours | 4,061 | 0.7 s |
| Low, Molniya, medium, geosynchronous and transfer orbits (`cargo test -p orbital-orbits`) | 83 | 0.8 s |

## Demo

`orbital demo` runs the whole job on 81 processes. One station fails, and a burn is due 3 h 30 min after its submission.
Each run optimizes its own schedule. Times count from the submission:

| Machine | First forecast on board | After rebooking | Root proof | Executed | Wall time |
|---|---|---|---|---|---|
| 32 cores, 120,000 entries/s | 3 h 31 min | 1 h 50 min | 1 h 42 min | on time | 140 s |
| The same | 3 h 31 min | 1 h 50 min | 1 h 38 min | on time | 139 s |
| 2 shared cores, a test build, `--rate 20` | 3 h 00 min | | 2 h 31 min | on time | 162 s |
