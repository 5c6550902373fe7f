# When a satellite complains

## Problem

A timeout that is too short makes views cascade, and one that is too long stalls the root for as long after a proposer dies.
Sweeps take from half an hour to ten hours, depending on the plan. `root-proposer.md` describes the method and the outage
scenarios.

## Options

Each cell is the p99 ratio to the floor, with the number of view changes. The outages need two: away and back. `polar` is the
generated polar-orbit plan with four centers down for three days. Fixed timeouts (`fixed_timeout_ms`) neither grow nor depend on
the plan, but keep the gateways' silence reports.

| Timeout | `sparse` | `no-wan` | `missed-passes` | `ground-outage` | four down | `polar` |
|---|---|---|---|---|---|---|
| 3 hours | 7.26 (20) | nothing final (25) | 4.54 (20) | 2.23 (30) | 4.10 (29) | not run |
| 6 hours | 2.45 (14) | 12 commands never final (16) | 1.01 (0) | 3.02 (7) | 2.22 (6) | not run |
| 12 hours | 1.00 (0) | 1.28 (0) | 1.00 (0) | 1.03 (2) | 1.94 (3) | 6.67 (2) |
| 24 hours | 1.00 (0) | 1.28 (0) | 1.00 (0) | 1.03 (2) | 2.70 (2) | not run |
| **From the plan** | 1.00 (0) | 1.28 (0) | 1.00 (0) | 1.03 (2) | 1.94 (2) | 2.63 (2) |

A fixed 12 hours is as good on the bundled scenarios, which all have similar gaps. It is 2.5 times worse on a fast plan, and half
of it already cascades. The number of legs in each deadline was chosen by estimate and not tuned.

## What each part gains

p99 ratio and view changes, with one part removed:

| Variant | `ground-outage` | three down | four down |
|---|---|---|---|
| **As built** | 1.03 (2) | 1.30 (2) | 1.94 (2) |
| Gateways do not report a silent sequencer | 2.16 (2) | 2.51 (2) | 1.94 (2) |
| No skipping of silent ranks | 1.03 (2) | 4.95 (4) | 3.17 (3) |

Gateways know within minutes that the sequencer has stopped, where a satellite needs four passes to be sure. Reports count only
from so many gateways that the rest are no quorum, so two survivors of six cannot use them.

The starting design had one deadline, for an item to become final. We split it. A new proposer helps only if the item is in no
block; once it is, the delay is the network's. So the deadline for finality is long, and a day without a quorum, or ten Byzantine
satellites that always complain, cause no view change.

## Bugs that tests found

- **Starvation by the return to the sequencer.** With a censoring sequencer and a censoring rank 1, the fleet was in term 4 after
  220 hours and had finalized 8 empty blocks. Rank 1's empty first block counted as progress and allowed the return, so rank 2 was
  never tried. A view now counts only once everything that was pending on entry is final.
- **Silence reports across a split WAN.** At first they also ended the view of a single gateway, and the far side of a partition
  reports a live gateway as silent. A 3 + 3 split caused 4 view changes (p99 ratio 1.94), and six isolated centers 5 (1.54).
  They now end only the sequencer's view: 2 view changes each, at 1.27 and 1.24.
