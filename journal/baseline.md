# Baseline

Commit `9734a921389ced01e16ecfc388036ba72457b9a2` is the first that runs the main job end to end. Only satellites propose
root blocks. Later versions are measured against it. The decisions behind it are in `cumulative-votes.md`, `anchors.md`,
`pass-protocol.md` and `rejected-foundations.md`; the last marks the figures that we did not measure.

All figures are from a 32-core AMD EPYC virtual machine with one disk. It was shared with builds (load average 45 to 115),
which affects wall times and ground latency but not simulated results.

## Simulation

`orbital scenario run FILE --mode simulation`, evaluated by `tools/contact_floor.py`. In each scenario all 300 commands
became final and were executed, none below the floor, with no violation and no view change.

| Scenario | Wait p50 / p99 (h) | Ratio to the floor | Accepted ratio | Pass bytes p99 | Wall time (s) |
|---|---|---|---|---|---|
| `reference` | 6.79 / 10.59 | 1.38 / 1.66 | 1.30 / 1.33 | 43,384 | 14 |
| `no-crosslinks` | 6.67 / 10.29 | 1.26 / 1.55 | 1.23 / 1.17 | 46,132 | 15 |
| `sparse` | 13.55 / 20.00 | 1.32 / 1.65 | 1.31 / 1.35 | 72,287 | 23 |
| `missed-passes` | 9.15 / 14.52 | 1.32 / 1.66 | 1.29 / 1.21 | 65,594 | 17 |
| `no-wan` | 19.70 / 27.22 | 1.26 / 1.34 | 1.49 / 1.53 | 62,735 | 21 |
| `short` | 5.55 / 8.18 | 1.15 / 1.43 | 1.12 / 1.13 | 71,519 | 6 |

The design study predicted 7.0 / 10.7 h on `reference` for a typical satellite proposer with no overhead at all. So the
implementation adds almost nothing, and the gap to the floor is the trip to the proposer.

## Real processes

`short` with `--mode cluster --speed 600 --workload six-centers.toml`: one run, at commit `012016a`, a few commits earlier.

| Figure | Value |
|---|---|
| Entries per second | 119,929: all 34,919,686 that the random arrivals offered |
| Rejected, lost, duplicated, reordered, invalid proofs | 0 |
| Commands final and executed | 300 of 300, no violation |
| Wait p50 / p99 | 5.70 / 8.28 h: 2.6% and 1.2% above the simulator |
| Pass bytes p50 / p99 | 7,452 / 102,263 |
| Satellite memory; CPU per pass | 14.2 MB; 0.12 s |
| Ground latency p50 / p99 | 27 / 403 ms, on the overloaded machine |
