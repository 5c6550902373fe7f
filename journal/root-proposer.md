# Who proposes root blocks, and how often

## Problem

At the baseline a satellite proposed, and `reference` took 1.38 / 1.66 times the floor (p50 / p99). The design study gave
about the same for a satellite proposer with no overhead, so the gap was the trip of each anchor to the proposer.

## Method

`tools/run_scenarios.py`, in simulation. A run is deterministic, so each figure is one run. Ratios are p50 / p99 to the floor.
Alternatives without a `--set` key ran at the commit "Switch root alternatives by an environment variable for a comparison",
which the next commit removes. `three down` is `ground-outage` with centers 1001 to 1003 down instead of 1004 to 1006, and
`four down` with 1002 to 1005; their commands go to the live centers.

## The proposer

| Proposer | `reference` | `ground-outage` | three down | four down |
|---|---|---|---|---|
| Best satellite (baseline) | 1.38 / 1.66 | 1.70 / 1.51 | not run | not run |
| Best gateway (`has_sequencer=false`) | 1.01 / 1.00 | 1.00 / 1.00 | 1.00 / 2.51 | 1.00 / 1.94 |
| **Sequencer, then gateways** | 1.01 / 1.00 | 1.02 / 1.03 | 1.01 / 1.30 | 1.01 / 1.94 |

All of the gain on `reference` comes from proposing on the ground; the sequencer adds none. It buys tolerance: with centers
1001 and 1002 down it stays at 1.00 / 1.00 without a root view change, where a single gateway that dies costs about 2.5 at p99.
On `ground-outage` the single gateway wins only because it happens to survive.

Without a WAN, the order of proposers matters:

| First proposer | `no-wan` | weather | polar orbits | ring |
|---|---|---|---|---|
| Satellite 1 | 1.31 / 1.39 | 1.33 / 1.09 | 1.26 / 1.33 | 1.32 / 1.35 |
| Gateway 1001 | 1.15 / 1.28 | 1.35 / 1.28 | 1.12 / 1.05 | 1.22 / 1.37 |
| **Least mean squared wait over the plan** | 1.15 / 1.28 | 1.26 / 1.12 | 1.12 / 1.05 | 1.26 / 1.31 |

The last three columns are generated plans with `--no-wan`. The gain is small, since random plans make all gateways alike. The
remaining gap is the trip from the other centers, which no single proposer avoids.

## Streaming and votes

| Alternative | `reference` | `missed-passes` | `no-wan` | Pass p99 on the three (kB) |
|---|---|---|---|---|
| **As built** | 1.01 / 1.00 | 1.00 / 1.00 | 1.15 / 1.28 | 64, 97, 74 |
| One block at a time (`block_window=1`, no timeouts) | 1.51 / 1.71 | 1.47 / 1.62 | 1.61 / 1.85 | 43, 63, 62 |
| One signature per satellite, block and phase | 1.01 / 1.00 | 1.00 / 1.00 | 1.16 / 1.28 | 108, 163, 135 |
| A vote after every block (`vote_delay_ms=0`) | 1.01 / 1.00 | not run | not run | 66 |

Individual signatures were emulated, by padding each vote and certificate with 50 bytes per signature that it replaces. We
expected them to cost time. At 31 satellites they cost only bytes, and miss the budget of 96 kB; we did not run them at 301.

## Cadence

The first design marked anchors as urgent and cut other blocks on a timer. A relay could strip the mark. Now every new anchor
causes a block, and the periodic anchors of all centers share one grid and so one block. On `reference`:

| `anchor_interval_ms` | Command ratio | Telemetry wait p50 / p99 (h) | Pass p99 (kB) |
|---|---|---|---|
| 5 minutes | 1.01 / 1.00 | 4.96 / 6.16 | 156 |
| 10 minutes | 1.01 / 1.00 | 5.00 / 6.40 | 96 |
| **20 minutes** | 1.01 / 1.00 | 5.08 / 6.50 | 64 |
| 40 minutes | 1.00 / 1.00 | 5.23 / 6.55 | 47 |

## The window

The starting design measured the window from a certificate that each block carries. That costs a certificate per block, and a
node that has jumped does not know the inherited one. Measuring from the node's own prepare certificate deadlocks on paper: the
certificate needs its block, and the block needs the certificate. So the window starts at the final head, which every pass sends
first, and is a rule of admission instead of validity. Refusing a block never affects safety.

## Bugs that tests found

- Two governance operations in one block could raise the committee epoch twice. No handover proves that, so a satellite that had
  to jump over the block never caught up. No item may now follow a committee change.
- A gateway that restarted with an empty disk and no WAN dropped the anchors that validators repeat on connection, since it did
  not know their starting size yet. Its center was never anchored again. It now keeps them until it has caught up.
- Evidence overtook the pending anchors of its own log and orphaned 17 hours of entries that both branches shared. Anchors
  below the conflict now go first.
