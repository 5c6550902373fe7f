# Scenarios on real processes

## Problem

The simulator shares the protocol code but not the sockets, disks or scheduler. Runs on real processes must apply the
same faults, and be judged by the same observer, without a test hook in any node.

## Decisions

- **Only a user's means.** The testbed kills, restarts and reconfigures processes, and reads through the client library and
  log files. A clock skew is a restart with another offset. That adds a crash that the scenario did not ask for, which we
  prefer to a control socket in flight software.
- **One client session per center.** A session shares its newest head among all addresses that it knows. One session for
  all centers would carry heads between centers that have no WAN, and report waits below the floor.
- **A fork is made of honest code.** Each faulty validator runs twice with one key, and the honest ones are divided. No
  forking validator had to be written, and real consensus produces both branches. The twins stop when they see the
  evidence, so this does not cover a faulty validator that goes on, or that withholds its branch.
- **Proxies only when needed.** At speed 600 the WAN's 60 ms is 0.1 ms, less than a proxy adds by itself.
- **Tests wait for a condition,** on a plan that is many times longer than necessary, so a slow machine gets the same
  result. The price showed at once: a test passed although its command was two hours late (see below).

## Runs

Each is a single run on a 32-core machine, and only the last had the machine to itself. Waits are p50 / p99 in hours.

| Scenario | Proposers | Speed | Load average | Real processes | Simulator | Result |
|---|---|---|---|---|---|---|
| `short`, 120,000 entries/s | satellites | 600 | 65 to 115 | 5.70 / 8.28 | 5.55 / 8.18 | 300 of 300 executed; 119,929 entries/s; satellite 14.2 MB and 0.12 CPU-s per pass |
| `center-fork` | satellites | 2,000 | 65 | 8.80 / 14.22 | 7.96 / 14.17 | 280 executed, 20 refused by the forked center; culprits 1, 2, 3 |
| `no-quorum` | satellites | 2,000 | 65 to 100 | 9.08 / 30.95 | not run | 300 final, 299 executed; the other one's target was wiped |
| `short` | sequencer | 2,000 | 97 | 15.33 / 17.50 | 4.81 / 5.71 | 300 final, 279 executed when the plan ended |
| `short`, 120,000 entries/s, twice | sequencer | 600 | 260 to 400 | none | 4.81 / 5.71 | Stopped after 400 s, past the plan's end. Other jobs held 25 of the 32 cores. |
| `short`, 120,000 entries/s | sequencer | 600 | saturated, 0.5% idle | 6.71 / 7.87 | 4.81 / 5.71 | 300 of 300 executed; 119,982 entries/s; satellite 18.5 MB and 0.22 CPU-s per pass; pass p99 221 kB |
| `short`, 120,000 entries/s, commit `9cb0513` | sequencer | 600 | no other jobs | 4.98 / 6.16 | 4.81 / 5.71 | 300 of 300 executed; 119,995 entries/s; satellite 16.5 MB and 0.20 CPU-s per pass; pass p99 141 kB |

No finished run had a violation. The first four and the last had no view change; the count was not recorded for the
saturated run. **With the sequencer, real processes agree with the simulator within 10% only on the idle machine:**
+3.6% / +8.0%, against +40% / +38% on the saturated one.

The idle run's waits were 1.037 / 1.082 times the floor, and the longest was 6.30 h. Its 1,150 `pass_bytes` samples had a
p50 of 9,209, a p99 of 140,644 and a maximum of 249,936; that p99 is above the 96,000 set for `reference`. Ground latency was
11.7 ms at p50, 28.3 ms at p99 (the target is 25), 47.8 ms at p99.9 and 128 ms at most.

A profile on the shared machine showed satellite CPU time to be nearly all BLS verification: one check per block and per
anchor. Each state write also costs three file syncs and a directory sync inside the event loop.

The fourth row is a warning, and its cause was not isolated. At speed
2,000 a pass lasts 240 ms, and a satellite needs 130 ms of CPU for it on a machine with three times more runnable threads than
cores. The sequencer also makes seven times as many blocks (414 against 57 in the simulator), and each needs verifying.

The demo took 153 s on 2 cores that other jobs also used, and 46 s at speed 900 on all cores.

Three idle runs of `short` at `45b89ec` held 119,995 entries/s. In each, all 300 commands were accepted by their targets, with no
violation and no wait below the floor.

## What the runs found

1. **A Byzantine satellite delayed another's command by hours.** The command was executed at 905 s in four runs, and at
   6,514 to 8,105 s in three. The Byzantine satellite signed an outcome for it in its own name, and honest nodes then listed
   the command as not needed. Only the test's duration, 51 s instead of 15, gave it away.
2. **An orphaned entry read as missing for a moment.** Between the root's ruling and the arrival of the winning branch,
   validators answer "unavailable". The client turned that into "no such entry", which the observer reported as a breach of P3.
3. **Validators ignored `next_key`,** so a planned key rotation never ended.
4. **A stall looked like a one-way pass.** At speed 2,000 the link's 15 s handshake timeout is 8 ms of wall time, and there were
   190 fallbacks to blind repetition in about 1,150 pass directions. The timeout now also covers 200 ms of wall time. Its
   gain by itself was not measured; the two overloaded runs at speed 600 still had 68 and 94 fallbacks.
5. **The testbed reported `accepted_s` after `executed_s`,** because it took the time of the "executed" outcome, which is signed
   when execution ends.

## `center-fork` with the sequencer

One run at speed 1,500 without a workload, at commit `ac14a1c`, beside test runs: 5.93 / 7.72 h against the simulator's
5.69 / 7.69 h. 280 commands were executed and the forked center refused its 20. The root named validators 1, 2 and 3, and there
was no violation and no view change.

## Why real processes wait longer than the simulator

**Mirrors did quadratic work.** On 8 cores, with only 200 entries per second and center, the validators' service threads grew from
0.6 to 2.4 cores as commands accumulated, and the run queue reached 420. The profile showed Ed25519 checks. Each new anchor made each
of 42 validators fetch, verify and store a proof of every pending control entry of five other centers. An anchor arrives in a pass,
so the burst competes with that pass. Such proofs are now renewed at most every 15 s, which changes little at real speed.

The first 29 hours of `short` at speed 600 and 120,000 entries/s, on 32 idle cores, one run each. The simulator gives 3.97 / 5.26 h.

| Commit | Wait p50 / p99 (h) | Above the simulator | CPU-seconds in 191 s |
|---|---|---|---|
| `4cd3e3d` | 4.92 / 6.40 | 24% / 22% | 4,894 |
| `5d6e10a`, with the limit | 4.38 / 5.70 | 10% / 8% | 4,847 |

**The rest is probably wall time multiplied by the speed.** It is older than mirrors. At speed 600, 25 ms of computing or waiting for a
core is 15 s, and the simulator counts none of it. Adding such delays to the simulator, without the fast path, gives gaps of that size:

| Added delay per message | p50 / p99 |
|---|---|
| 5 s on space links | +0.3% / +1.3% |
| 15 s on space links | +0.7% / +1.8% |
| 15 s between gateways | +0.3% / +6.2% |
| Both, 15 s | +1.0% / +17.6% |

This is no proof. The last two rows include a view change, which real processes do not have, and no row explains the p50.

Wrong guess: disk syncs. On 8 cores the waits were 7.16 / 8.75 h on disk and 8.48 / 10.73 h in memory, while half the speed gave
5.26 / 6.21 h. The run with 301 satellites was not repeated.

## The same run at three speeds

To separate the clock from the rest, one scenario with witness votes ran in the simulator and at three speeds, without a workload
on one machine. The mean excess was 0.5, 3.3 and 11.5 min. Each of its 120 burns was compared with itself in the simulator:

| Speed | Burns within 2 min | Their mean excess | The same in wall time | Other burns | Their summed excess | The worst |
|---|---|---|---|---|---|---|
| 120 | 118 | 0.42 min | 0.21 s | 2 | 10 min | 6 min |
| 300 | 77 | 1.29 min | 0.26 s | 43 | 300 min | 22 min |
| 600 | 6 | not meaningful: 0.2 s is 2 min | | 114 | 1,376 min | 58 min |

So there are two parts. About a quarter of a second of wall time is added to every burn. The rest grows faster than the speed,
and is nearly gone at 120. Its steps have the size of the gaps between passes, so it is probably votes that miss the end of a pass;
no vote was traced. Nor was the quarter second divided among anchoring, sequencing and the client's read. Whatever does not depend on
the speed is under half a minute on average. The runs say nothing about load or a real WAN.

The `combined` case with the planner service agrees (`walker`, one seed, speed 600). The passes that the service booked allow a p99 of
1.95 h, against 1.93 h for the simulator's, and no booking broke a constraint. The measured p99 was 2.17 h: 0.312 of the baseline's
two-phase floor, against 0.277. That is the excess of this speed, and it misses the target of 0.30. A run at 120 takes 48 minutes, and was not made.

## Runs on many machines

The testbed starts only the satellites and the emulator, and its clients reach centers that others have started. Its machine has no delay to any
site, so it stands for each site's antenna and operators, and one observer still sees every client and execution. A testbed per machine would have needed
its observations merged, and would have died in a real power loss.

A first run at 24 centers gave a ratio of 1.24: starting 301 satellites on 8 cores took 30 s, and the first burns were submitted 37 mission minutes late. Such a start is now an error,
and satellites that get no command may run elsewhere. Of the three planned runs without faults at six centers, two were made.

The five missing runs (one without faults, two of each fault) were then launched together on 250 machines, and gave no figure. The launch had two errors:

- The mission was to start 46 s after its start time was chosen, but distributing that time took 49 s. Each scenario refused its late start. An earlier update of the same machines had taken 51 s.
- `--host` was a host name. `cluster init` stores resolved addresses, and `benchmark_wan.py` compares the two as text, so it started no node and reported no error. The local check had used IP addresses, and only `cluster init`.

Next time: pass IP addresses, allow 90 s, and check that the nodes listen before waiting for the run.

## Every minute of the excess

A temporary patch logged each burn's receipt, anchor, block and votes, in the simulator too. The simulator then ran again, with each submission postponed by that burn's real delay
until its block. Mean mission seconds over the simulator's, one run each:

| Run | Speed | Receipt | Anchor | Block | Sum | Excess of the postponed simulation | Rest | Whole excess |
|---|---|---|---|---|---|---|---|---|
| 6 centers, full load | 120 | 3 | 72 | 45 | 119 | 220 | 38 | 258 |
| The same | 120 | 3 | 66 | 49 | 118 | 229 | 28 | 257 |
| 24 centers, full load | 120 | 3 | 62 | 50 | 115 | 109 | 100 | 209 |
| 6 centers, 200 entries/s, 120 ms | 120 | 1 | 46 | 51 | 98 | 196 | 55 | 252 |
| The same | 240 | 4 | 95 | 99 | 198 | 328 | 118 | 446 |
| One 8-core machine, two clusters at once, no load | 120 | 9 | 23 | 12 | 44 | 83 | 85 | 169 |
| The same | 300 | 22 | 86 | 32 | 139 | 270 | 376 | 646 |
| The same | 600 | 61 | 241 | 125 | 427 | 577 | 2,118 | 2,695 |

- **The anchor waits 0.4 to 0.6 s of wall time for the mirror.** Without mirrors that column is 5 at 24 centers.
- **The block takes 0.4 s,** for the sequencer's messages over the WAN.
- **A later block costs nothing or a whole gap between passes.** On average that equals the delay, as at 24 centers. The six centers have about 16 distinct times of finality, and one
  gap of 57 minutes.
- **The rest is the pass of the last vote:** the satellite verifies the blocks, the gateway the vote, and the client reads the proof.

Each column doubles with the speed, so nothing measurable remains at speed 1, and there was nothing to fix. Wrong guess: the sequencer's timeout of 250 ms of wall time, which is
about one commit on this WAN. With 1 s, which the run at 240 also had, the block column was 49 instead of 51, with 3 views instead of 4.

**Why the excess grows faster than the speed.** The work per mission hour is fixed, so the machine's load rises with the speed, and each step takes more wall time too: 0.37, 0.46 and 0.71 s until the
block. Then comes a threshold. A satellite's first vote reached the ground 33, 115 and 193 s into its pass at the median, against 13 in the simulator, and after 164, 452 and 555 s at worst. A pass lasts about 480 s. At 600,
two of 33 passes returned no vote, and four a vote for a block that was 18 minutes or more out of date. Each such pass postpones the quorum of every open burn to the next satellite.

## The demo run that took 4:02

In run 10 of [expediting](expediting.md), the proof came 7 minutes after the vote of the satellite that was to relay it in the same 8-minute pass. The burn then reached its target by a later
pass, 88 minutes after the booked one. At speed 240 those 7 minutes are 1.75 s, on a machine that was shared with other jobs. On the shared machine above, the step from the last vote to the client's proof
took up to 1.3 s at speed 300 and 2.0 s at 600, against at most 0.2 s with a machine per validator. So it is the same threshold. That is an inference: the run's logs were not kept, and its fast path is deleted.
