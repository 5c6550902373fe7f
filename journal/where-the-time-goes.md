# Where the time goes at full size

## Question

How long does a burn wait with 648 satellites as real processes, six centers at 20,000 entries/s each, the planner, a storm and killed nodes, and what do the machines do meanwhile?

One 32-core machine cannot answer that. The six loaded centers [take 25 of its cores](real-process-runs.md#why-real-processes-wait-longer-than-the-simulator) by themselves, on one disk.
A run of the 648 satellites without any load and without the planner, at speed 180 beside other jobs, used 6 more, with 259 of the satellites waiting for a core. Waiting for a core
is multiplied by the speed, so it would hide what the product waits for. The smallest cluster that separates them has an 8-core machine per center, and one for the satellites.

## Method

`scenarios/constellation/storm.args` with `--planner` and witness votes: the commands of its first 8 hours, and 14 hours of mission time at speed 120. Center 1001 is killed for 30 mission minutes in the
storm, the leader of 1002 for good, and 13 satellites are dead. Each center has `workloads/six-centers.toml`. Seven virtual machines with 8 AMD EPYC cores each, in two groups that are 100 ms apart, on a tunneled network.
`tools/benchmark_wan.py` ran it, `tools/sample_processes.py` sampled each thread's state every 2 s, and `tools/break_down_time.py` printed the rows.

**The limits.** *For these passes* is one sweep over the passes that were flown, with instant transfers (`tools/contact_floor.py`). *For these antennas* is counted: 433 votes take 5.2 rounds of 84 antennas, each of an
8-minute pass and a slew of 1 minute, so about 0.8 h if a satellite that has not voted is always in view. The fleet's budget is 195 passes an hour, and at that rate 433 votes take 2.2 h.

## At 01e389ec

One run. All 549 burns that were due ran on time, no promise was broken, and all 50 million acknowledged entries were in the logs.

| | Half | 90% | 99% | Last | Limit for these passes, at half; 99% | Why the last were last |
|---|---|---|---|---|---|---|
| An entry's receipt, at the five centers that stayed up | 19 to 67 ms | | 0.11 to 6.9 s | 9.8 s | | A slower machine: the host took 22% of one's CPU time and 10% of another's. The other three had at most 0.15 s at 99% |
| Each satellite's first answer after the slowest burn | 1.46 h | 3.48 h | | 5.79 h | | 51 had no earlier pass, and 13 are dead. Nobody waits for them: the quorum had answered after 2.14 h |
| **A burn's root proof** | **2.00 h** | **2.34 h** | **2.46 h** | **2.81 h** | **1.73; 2.22 h** | A fault, and waiting for others: every endorser must sign, so the killed center held up the burns of all. The slowest tenth lost 0.6 to 0.8 h |
| The burn on board | 2.40 h | 3.29 h | 4.07 h | 4.69 h | 2.17; 3.90 h | Waiting for the target's pass. A proof that is late misses one, which cost up to 2.6 h |

From the slowest burn's submission until 90% of the satellites had answered:

| Each | Computing | Sending | On disk | Waiting, and for what |
|---|---|---|---|---|
| Satellite | 0.006 cores at speed 120, so 0.005% of mission time | 0.05% of mission time; it receives for 0.36% | 0.1% of the samples | 95.4% for a pass, and 4.2% idle within one |
| Gateway | 0.22 cores at that speed | 14 antennas, 3% of their time | 1.0% | For passes; asleep in 43% of the samples |
| Planner | 0.45 cores at that speed | | 0% | Asleep in 36% |
| Validator | 0.47 cores in its own code, and 0.18 in the kernel, mostly sockets | 50 Mbit/s, with loopback | 0.5% | For a core: a thread was runnable in 96% of the samples, on machines that were 70 to 84% busy |

## What follows

- **The machines wait, so the lever is coordination.** The proof takes 1.11 times the limit for its passes, and 3 times that for the antennas. Faster code would gain nothing.
- **The rate of passes sets the median.** In the storm the planner flew 215 to 289 passes an hour, of 560 that the antennas allow.
- **The endorsers set the tail.** One center's outage stops every one-sweep proof.
- **The ground is the only busy part.** A center takes 4.6 cores for about 1,000 submissions a second. It adds milliseconds to a burn, but it has little slack: the two machines whose host took their CPU time rejected 2.5% and 0.1% of their entries.

## At 708f080a

The same run after this round's changes to blocks, endorsements, the planner and the send window, on other virtual machines of that kind. One run, with the limits from every eighth burn.
All 549 burns that were due ran on time, no promise was broken, and no acknowledged entry was lost. An earlier attempt started its satellites too late, and measured only the ground.

| | Half | 90% | 99% | Last | Limit for these passes, at half; 99% | Why the last were last |
|---|---|---|---|---|---|---|
| An entry's receipt, at the five centers that stayed up | 19 to 177 ms | | 0.10 to 0.85 s | 1.6 s | | A slower machine, whose host took 22% of its CPU time. It rejected 0.03% of its entries, and the others none |
| Each satellite's first answer after the slowest burn | 1.32 h | 3.52 h | | 6.66 h | | 51 had no earlier pass, and 13 are dead. The quorum had answered after 1.83 h |
| **A burn's root proof** | **2.26 h** | **2.65 h** | **2.90 h** | **2.94 h** | **1.78; 2.20 h** | Not traced. The slowest tenth lost 0.9 to 1.0 h, and the killed endorser accounts for at least the half hour of its outage |
| The burn on board | 2.64 h | 3.44 h | 4.25 h | one never; whether it was cancelled was not checked | 2.18; 3.40 h | Waiting for the target's pass after a late proof |

| Each | Computing | Sending | On disk | Waiting, and for what |
|---|---|---|---|---|
| Satellite | 0.004 cores at speed 120 | 0.04% of mission time; it receives for 0.37% | 0.2% of the samples | 95.2% for a pass, and 4.5% idle within one |
| Gateway | 0.20 cores | 3% of its antennas' time | 4.3% | For passes; asleep in 48% |
| Planner | 0.57 cores | | 0% | Asleep in 20% |
| Validator | 0.47 cores, and 0.18 in the kernel | 55 Mbit/s, with loopback | 0.4% | For a core: runnable in 96% |

**The proof got slower:** 1.32 times its limit at 99%, against 1.11, and the median excess doubled from 0.21 to 0.41 h. A pass has 127 kB at p99 instead of 141, where the simulator has 62.
One run each cannot separate the causes. The satellites' host took 18% of their CPU time instead of 8%, which the speed multiplies. Blocks are also further apart now, so a late endorsement may wait longer for its block.
The next step is this scenario, with its outage, in the simulator at both commits.

## The same scenario in the simulator

At 51459b37, with the outage: a proof takes 1.97 h at p50 and 2.30 h at p99, and a pass has 120 kB at p99. So the 127 kB were no fault of real processes. The 62 kB are of a whole day without
that outage, and I had compared different scenarios.

The wait differs only in the storm. Before it, the real run's medians per half hour are within 7 minutes of the simulator's. Burns of centers 1001 and 1005 missed the last endorsed block from 10 s of wall time before the outage,
and the others from 2 s before. After the outage, the first proof came 10 s of wall time later than simulated. At speed 120, each such 10 s are 20 minutes.

## Questions for the release

Each needs six loaded centers, which one machine cannot carry beside the satellites, so the same seven machines answer them.

1. Is that excess wall time multiplied by the speed? Then the same run at speed 60 halves it.
2. With endorsers, is the wait of 31 satellites under full load within 5% of the simulator's?
3. Does the whole schedule of the [promise check](promise-check.md) hold? On one machine its 49 validators saturated the disk, and it [had no verdict](promise-check-of-format-4.md).

## At 4fd47744, and half the speed

One run at speed 60. My script failed to restart center 1001, so its outage lasted 71 mission minutes instead of 30, and the checker rightly reported a center that was due back and accepted nothing.
That was the only violation. All 549 burns that were due ran on time, and all 100 million acknowledged entries were in the logs.

| | Half | 90% | 99% | Last | Limit for these passes, at half; 99% | Why the last were last |
|---|---|---|---|---|---|---|
| An entry's receipt, at the five centers that stayed up | | | 66 to 144 ms | | | The slowest center had lost its leader. None rejected an entry |
| Each satellite's first answer after the slowest burn | 1.13 h | 3.30 h | | 6.90 h | | 50 had no earlier pass, and 13 are dead. The quorum had answered after 1.62 h |
| **A burn's root proof** | **2.27 h** | **3.13 h** | **3.24 h** | **3.26 h** | **1.67; 3.10 h** | The killed endorser: the sweep of half of the burns started only after its return |
| The burn on board | 2.88 h | 3.78 h | 4.46 h | one never; not traced | 2.19; 3.61 h | Waiting for the target's pass after a late proof |

| Each | Computing | Sending | On disk | Waiting, and for what |
|---|---|---|---|---|
| Satellite | 0.002 cores at speed 60 | 0.04% of mission time; it receives for 0.41% | 0.1% of the samples | 94.9% for a pass, and 4.7% idle within one |
| Gateway | 0.11 cores | | 1.4% | For passes; asleep in 71% |
| Planner | 0.39 cores | | 0% | Asleep in 50% |
| Validator | 0.46 cores, and 0.19 in the kernel | | 1.5% | For a core: runnable in 90% |

**Question 1: mostly yes.** A burn's median excess over its limit fell from 0.41 to 0.09 h, and only the burns of the last minute before the outage lost their endorsement. Outside the storm, the median wait
is 7,974 s against the simulator's 7,945. The outages differ, so the two tails cannot be compared.

**The simulator with that longer outage** has a p99 of 2.62 h, against 3.24 h. There the first proof after the outage came 82 minutes after the center's return, and on real processes 122 minutes after it. Its passes reach 575 kB at p99
instead of 120. I traced neither difference. Both say that an endorser's outage, not any machine, sets this fleet's tail.

**Question 2: yes.** `scenarios/wan/scenario.toml` on the same machines, at speed 60 and with 20,000 entries/s per center, has a wait of 3.11 h at p50 and 3.78 h at p99. The simulator has 3.10 and 3.76 h. No entry was rejected, and no promise broken.

**Question 3** is answered in the [release check](release-check.md).

## Questions after the release

Both need six loaded centers beside 648 satellites, so the same seven machines answer them.

1. Why did the first proof after the endorser's return take 40 minutes longer than simulated?
2. After the changes, is the p99 of that run within 5% of the simulator's?

## After the bug round

The same scenario at speed 60, with the endorser down for 71 minutes. The build ends at the commit "Propose a returning endorser's anchor without a large fleet's long interval", and has the planner's new costs.
Up to four independent groups of seven machines ran side by side. Only the last run of 9ba1fb51 ran beside the result; the other two ran 100 minutes earlier. The simulator has each build's defaults. Nothing was tuned on seed 911207.

| Build | Seed | Real proof p50; p99, h | Simulated | Ratio at p99 | Real on board p99, h | Pass p99, kB |
|---|---|---|---|---|---|---|
| 9ba1fb51 | 740001 | 2.68; 3.29 | 2.15; 2.62 | 1.26 | 4.46 | 122 |
| | 740001 | 2.95; 3.64 | | 1.39 | 4.54 | 120 |
| | 911207 | 2.92; 3.52 | 2.17; 2.63 | 1.34 | 4.58 | 124 |
| The result | 740001 | 2.21; 2.82 | 2.20; 2.84 | 0.99 | 3.89 | 69 |
| | 911207 | 2.22; **2.86** | 2.21; 2.81 | **1.02** | 3.77 | 80 |
| | 911207 | 2.25; 2.74 | | 0.98 | 3.77 | 79 |

Both questions are answered in [an endorser's outage](endorser-outage.md). The ratio fell from both sides: the real wait is 0.6 to 0.7 h shorter on average, and the simulated one is 0.2 h longer.
In every run all burns that were due ran on time, no promise was broken, and no acknowledged entry was lost. One earlier round of three runs measured nothing, since I gave the satellites 100 s to start and they need 125.

The worst run of the result:

| | Half | 90% | 99% | Last | Limit for these passes, at half; 99% | Why the last were last |
|---|---|---|---|---|---|---|
| An entry's receipt, at the five centers that stayed up | | | 51 to 132 ms | | | None rejected an entry |
| Each satellite's first answer after the slowest burn | 1.52 h | 3.58 h | | 7.13 h | | 51 had no earlier pass, and 13 are dead. The quorum had answered after 2.13 h |
| **A burn's root proof** | **2.22 h** | **2.63 h** | **2.86 h** | **3.28 h** | **1.84; 2.64 h** | A fault, and waiting for others: the sweep of 430 burns started at the endorser's return, and took 90 minutes. 67 of them were in a later block, and took 12 more |
| The burn on board | 2.68 h | 3.25 h | 3.77 h | 4.33 h | 2.51; 3.73 h | Waiting for the target's pass |

| Each | Computing | Sending | On disk | Waiting, and for what |
|---|---|---|---|---|
| Satellite | 0.003 cores at speed 60 | 0.03% of mission time; it receives for 0.20% | 0.0% of the samples | 95.4% for a pass, and 4.4% idle within one |
| Gateway | 0.12 cores | | 0.7% | For passes; asleep in 73% |
| Planner | 0.39 cores | | 0% | Asleep in 62% |
| Validator | 0.49 cores, and 0.19 in the kernel | | 1.1% | For a core: runnable in 92%, on machines that were 65 to 74% busy |

The proof takes 1.08 times the limit for its passes at p99. What remains is the outage itself, which six of six endorsers add to the wait, and the rate at which the planner books the sweep after it.
