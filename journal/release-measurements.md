# The release's measurements

## Problem

The [performance page](../docs/performance.md) cited 14 commits. Most of its scenarios ran with an option, and many figures came from test builds on an overloaded machine.
It now has one commit, `f1fffb0f`, with the defaults. What could not be repeated moved to [earlier measurements](earlier-measurements.md).

All runs are release builds on virtual machines with 32 AMD EPYC cores and 128 GiB that ran nothing else, on shared hosts. Lists are in run order.
Every run of `f1fffb0f` is here or on the performance page. Later commits fix status, forecasts, exclusion groups and a fetch after a fork, and were not measured.

## The main number

Each commit flies the three fleets with its own defaults. The baseline, `9734a92`, has no optimizer and no planner, so it flies the conventional schedule. `a96668e5` and `f1fffb0f` each optimize
that schedule once, and run the planner. A sample pools five runs of 300 burns; the three samples start at seeds 740001, 740006 and 740011, on which nothing was tuned.
The waits are simulated, so the commits did not have to alternate. The fleets and the script that draws the faults and checks the bookings are not in this repository.

| p99 hours, combined faults | Inclined | Polar | No crosslinks |
|---|---|---|---|
| Proof, `9734a92` | 12.98, 12.85, 26.75 | 35.49, 13.53, 15.04 | 12.19, 16.71, 34.91 |
| `a96668e5` | 4.13, 3.99, 4.20 | 5.03, 4.79, 5.22 | 5.49, 5.54, 5.50 |
| `f1fffb0f` | 2.04, 2.06, 2.08 | 2.50, 2.51, 2.94 | 2.75, 2.76, 2.78 |
| Its median over that of `a96668e5`; of `9734a92` | 0.499; 0.16 | 0.499; 0.17 | 0.502; 0.17 |
| On board, `9734a92` | 15.88, 15.40, 29.74 | 38.14, 17.19, 18.75 | 17.84, 20.18, 42.19 |
| `a96668e5` | 6.72, 6.71, 6.86 | 7.75, 7.99, 8.13 | 8.83, 8.67, 8.86 |
| `f1fffb0f` | 3.66, 3.61, 3.40 | 4.73, 5.02, 5.07 | 5.45, 5.46, 5.36 |
| Its median over that of `a96668e5`; of `9734a92` | 0.537; 0.23 | 0.628; 0.27 | 0.617; 0.27 |
| The least proof that its flown passes allow | 2.04, 2.05, 2.08 | 2.47, 2.51, 2.89 | 2.75, 2.75, 2.77 |
| The proof over the conventional schedule's two-phase floor: `9734a92` | 1.54, 1.59, 3.39 | 3.43, 1.48, 1.56 | 1.32, 1.67, 3.62 |
| `a96668e5` | 0.489, 0.495, 0.531 | 0.486, 0.524, 0.540 | 0.595, 0.552, 0.570 |
| `f1fffb0f` | 0.242, 0.255, 0.264 | 0.241, 0.275, 0.304 | 0.298, 0.275, 0.288 |

The targets are 0.50 of `a96668e5` for the proof, and 0.55 until on board, or 0.62 without crosslinks. They were fixed in hours from other seeds, on which that release had 4.0, 4.9 and 5.4 h, and 6.3, 7.5 and 9.0 h.
**Five of those six are missed.** Against the same seeds, the proofs are at 0.50 within the noise, and only the polar fleet's uplink clearly misses.

On the conventional schedule and the first sample, the protocol alone took the proof from 12.98, 35.49 and 12.19 h to 4.59, 5.60 and 5.41 h. The optimizer and the planner halve that again.

| p99 hours of `a96668e5`, then `f1fffb0f`: proof; on board | Inclined | Polar | No crosslinks |
|---|---|---|---|
| No faults | 3.62; 5.44 to 1.87; 3.11 | 3.83; 5.82 to 2.07; 3.53 | 5.15; 8.25 to 2.67; 5.24 |
| Misses | 3.82; 6.60 to 2.00; 3.43 | 4.17; 7.14 to 2.37; 4.77 | 5.27; 9.04 to 2.75; 5.37 |
| Restarts | 3.62; 5.44 to 1.87; 3.09 | 3.82; 5.83 to 2.07; 3.67 | 5.09; 8.22 to 2.68; 5.25 |
| A center down | 3.63; 5.31 to 3.51; 4.44 | 3.89; 6.16 to **3.97**; 5.14 | 5.21; 8.80 to 5.14; 8.06 |
| Weather | 3.69; 5.59 to 1.88; 3.11 | 4.25; 6.59 to 2.13; 3.71 | 5.23; 8.51 to 2.67; 5.25 |
| Two satellites dead | 3.70; 5.42 to 1.88; 3.11 | 4.14; 6.33 to 2.10; 3.69 | 5.36; 8.55 to 2.70; 5.20 |
| Four satellites dead | 3.98; 5.62 to 1.95; 3.09 | 4.57; 6.73 to 2.54; 3.74 | 5.63; 8.43 to 2.74; 5.27 |

**A broken booking limit.** With four dead satellites, the check found one error on the inclined fleet, 401 passes flown for 388 planned, and five on the polar fleet, of which the first was 387 for 375.
The limit is 3% more. The other 140 runs with the planner had no error, and neither had those of `a96668e5`.

A trial of the scripts at `420b44f9`, with another optimization of the inclined fleet, gave 2.14, 2.07 and 2.03 h for the proof, and 3.73, 3.79 and 3.64 h until on board. It also flew 400 passes for 388.

## Scenarios

One deterministic run per commit. No run had a violation.

| `a96668e5`, then `f1fffb0f` | Proof p99, h | On board p99, h | Pass p99, kB |
|---|---|---|---|
| `reference` | 6.37, 3.56 | 10.62, 7.76 | 74, 93 |
| `no-crosslinks` | 6.66, 3.65 | 13.18, 8.85 | 80, 98 |
| `sparse` | 12.17, 7.10 | 21.24, 15.58 | 123, 154 |
| `short` | 5.71, 3.75 | 10.09, 7.81 | 149, 168 |
| `missed-passes` | 8.75, 4.96 | 16.67, 12.27 | 110, 137 |
| `ten-byzantine` | 16.30, 9.66 | 18.08, 13.10 | 172, 175 |
| `center-fork` | 7.69, 4.86 | 12.15, 9.62 | 91, 98 |
| `center-flood` | 8.52, 4.72 | 15.13, 10.70 | 101, 116 |
| `center-delay` | 7.42, 4.28 | 12.42, 10.59 | 95, 110 |
| `center-hide` | 8.52, 4.72 | 15.13, 10.70 | 86, 97 |
| `no-quorum` | 25.92, 21.60 | 29.36, 28.04 | 177, 178 |
| `no-wan` | 25.87, 25.87 | 33.27, 33.27 | 82, 83 |
| `ground-outage` | 13.84, 13.84 | 20.74, 20.74 | 158, 163 |
| `cancelled-burn` | 1.08, 0.25 | 1.33, 0.33 | 130, 131 |
| `clock-jumps` | 1.33, 1.17 | 1.33, 1.17 | 69, 83 |
| `hidden-commands` | 2.25, 1.33 | 3.08, 2.25 | 55, 66 |
| `lost-disks` | 1.75, 1.17 | 2.17, 1.17 | 79, 93 |
| `timed-commands` | 1.33, 1.17 | 1.33, 1.08 | 70, 90 |
| Generated: `random` | 6.41, 3.85 | 10.45, 7.88 | 69, 85 |
| `polar-orbits` | 1.17, 0.66 | 1.74, 1.44 | 22, 28 |
| `inclined-orbits` | 1.68, 1.01 | 2.49, 1.89 | 25, 32 |
| `ring` | 5.55, 3.29 | 8.97, 6.44 | 57, 72 |
| `fleet-windows` | 5.29, 5.29 | 5.29, 5.29 | 83, 102 |
| `one-way` | 9.08, 5.26 | 14.62, 13.77 | 179, 182 |
| `asymmetric` | 6.41, 3.86 | 10.66, 7.92 | 88, 107 |
| `drift` | 6.27, 3.53 | 10.15, 8.31 | 70, 87 |
| `weather` | 9.94, 5.66 | 15.76, 11.64 | 83, 106 |

A first run of `a96668e5` that included `large-fleet` did not finish in 13 minutes, so that scenario has no comparison.

| 648 satellites, seed | Proof p50; p99, h | On board p50; p99, h | Not on board at the end | Timed burns on time | Pass p99, kB | CPU s; MB |
|---|---|---|---|---|---|---|
| Storm, 740001 | 2.46; 2.75 | 3.85; never | 60 | 554 of 613 | 52.1 | 80; 627 |
| 740002 | 2.36; 2.70 | 3.81; never | 101 | 519 of 620 | 52.0 | 93; 624 |
| 740003 | 2.42; 2.74 | 3.85; never | 57 | 570 of 627 | 52.0 | 110; 631 |
| With the planner, 740001 | 1.99; 2.34 | 2.30; 3.72 | 0 | 613 of 613 | 81.0 | 246; 770 |
| 740002 | 1.96; 2.32 | 2.23; 3.51 | 0 | 620 of 620 | 93.8 | 269; 777 |
| 740003 | 1.96; 2.31 | 2.25; 3.57 | 0 | 627 of 627 | 108.9 | 280; 797 |
| Everyday, 740001 | 2.49; 2.81 | 4.45; 8.95 | 1 | 53 of 53 | 46.7 | 61; 483 |
| With 42 centers | 2.49; 2.81 | 4.46; 8.96 | 1 | 53 of 53 | 89.7 | 399; 2,176 |
| Uploads, 740001 | 2.73; 3.16 | 1.72; 7.53 | 16 | 293 of 293; routine 83,757 of 83,773 | 53.6 | 742; 7,879 |

They ran beside each other and other simulations, and the last two on a busy host. The storm's pass had 49.6 kB, and 62 kB with the planner, on the seed that it was [tuned with](pass-bytes.md). On new seeds it misses both targets, the second in one run of three.

## The ground

Three rounds, each of `a96668e5`, `f1fffb0f` and etcd in turn. The host withheld 1, 6 and 38 CPU seconds in the three rounds of `a96668e5`, and 36, 4 and 10 in the longer ones of `f1fffb0f` with etcd.

| Workload | Figure | `a96668e5` | `f1fffb0f` | Ratio of the medians | Its target | etcd |
|---|---|---|---|---|---|---|
| `nominal`, 10 s | p50, ms | 5.25, 5.47, 5.79 | 5.40, 5.48, 5.86 | **1.00** | 0.75 | 4.75, 4.04, 4.36 |
| | p99 | 7.68, 8.92, 9.74 | 8.00, 9.34, 9.45 | **1.05** | 0.75 | 18.6, 15.3, 15.5 |
| | p99.9 | 14.3, 11.7, 14.9 | 10.4, 12.9, 13.3 | | | 23.9, 21.3, 21.9 |
| | read p99 | 3.18, 3.36, 3.44 | 3.23, 3.26, 3.53 | | | 18.5, 15.8, 15.3 |
| | cores | 0.82, 0.81, 0.82 | 0.82, 0.82, 0.82 | | | 1.93, 1.94, 1.88 |
| `six-centers`, 10 s | p50 | 18.3, 21.1, 30.4 | 19.9, 20.7, 23.1 | **0.98** | 0.65 | |
| | p99 | 44.4, 54.7, 61.2 | 50.0, 51.1, 57.4 | | | |
| `saturation`, 6 s; etcd 5 s | thousand entries/s | 2,793, 2,463, 2,429 | 2,600, 2,346, 2,397 | 0.97 | 0.9 | 126, 127, 139 |
| | p99.9 | 346, 253, 353 | 276, 333, 290 | | | 2,281, 2,286, 2,116 |
| | a burn's p99 | 71.4, 81.5, 60.6 | 45.7, 43.9, 46.6 | 0.64 | 0.7 | |
| | MiB | 280, 273, 257 | 247, 244, 252 | | | 492, 506, 515 |
| `unbatched`, 6 s | thousand entries/s | 122, 116, 109 | 120, 116, 115 | 1.00 | 0.9 | |

Only a burn's latency at saturation has improved by more than the range. The gain of 17% in `six-centers` that [an earlier comparison](ground-limits.md) found does not show here.
The third `six-centers` run of `f1fffb0f` had one view change.

| `f1fffb0f` alone | p50, ms | p99, ms | Stalls, ms | Rejected |
|---|---|---|---|---|
| `failover` | 7.9, 7.6, 7.9 | 18.9, 23.7, 25.0 | kill 26, 19, 21; pause 97, 192, 98; isolation 100, 99, 96; returns 7 to 27 | 0 |
| `bursts` | 9.5, 8.5, 8.6 | 19.7, 17.4, 16.0 | 30, 26, 22 | 0 |
| `many-clients` | 23.6, 14.3, 14.0 | 190, 30.7, 32.7 | 19, 21, 35 | **1,784**, 0, 0 |

The rejections fell in the round in which the host withheld 36 CPU seconds. That is the likely cause, and it is not confirmed.

## Single runs on a busy host

The last benchmark ran `f1fffb0f` alone, once. Its host withheld 615 CPU seconds during the 752 s of the simulations and the growth, history and search benchmarks, which ran beside each other and a build.
It withheld 1,030 during the 514 s of the interfaces and long logs, and 1,053 during the demo. The performance page has those figures.

**`archived-log` failed.** Of 5,000 proofs per second for 10 s over 40 million entries, 39,105 reads failed, and their p99 was 8.8 s. No answer was wrong and no entry was rejected. The busiest validator used 1.87 cores.
The same run [passed at `179ba77b`](earlier-measurements.md#limits) with 4.4 ms, and `long-log` passed directly afterwards. There was no time to repeat it, so whether the host or a regression is the cause is open.

**The year was not repeated,** since it takes longer than a run could last. In 110 days, a day cost 8.5 CPU s around day 10, 6.8 s from day 41 to 70, and 4.9 s in the last month. That follows the load beside it, and says nothing about growth.
The trial at `420b44f9` had 4.4 s around day 10 and 6.7 s from day 41 to 70, so the target of 1.2 times the tenth day [is probably still missed](earlier-measurements.md#a-year-and-a-soak).

That trial also wiped a validator of 5 million entries with an archive. It voted after 3.3 s, but logged no start from a snapshot, so the run does not measure snapshots.
Its `catch-up` reached 916,000 entries/s against a target of 1,000,000, beside three other benchmarks. Neither was repeated.
