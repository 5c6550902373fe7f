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

## Merged anchors restarted the wait

The wait for a log was the arrival of the first anchor on the path that leads furthest. No signature covers an anchor's
range, so anyone can merge public anchors into a new one, which then was the whole path. A proposer that omitted one center,
helped by satellites that sent such anchors, caused no view change in 336 hours.

| The wait starts at | Why not |
|---|---|
| The first time that any certificate above the tip's size was known | A hacked center gives satellites 0..100 and the proposer only 0..8. Every later small anchor is then overdue on arrival, and an honest proposer is replaced. |
| The earliest arrival of an anchor from the tip's size | The same attack, with an anchor 50..100 that waits unusable for a day until the center lets the tip reach 50. The old code had this fault too. |
| **The time since which the tip has led to the anchor's start without a break** | chosen |

Both rejections are by argument. Two more ways to restart a wait turned up while writing it:

- A summary gave only the greatest size per log. A node with the merged anchor 0..100 never got 8..16, so a block with
  0..8 left it with nothing to wait for. Summaries now list ranges, which adds 2 kB to the pass p99 of `no-wan`.
- A full pool evicted the oldest anchor outside the path, which is the one that carries the wait. It now evicts unreachable
  anchors first, and then those beside a shorter one with the same start.

With ten Byzantine satellites the omitted center is now final after 36 hours, with merged anchors or without.

## A slow proposer

Three planned round trips let a proposer hold every item for 16 hours on `reference`: a p99 ratio of 3.31 and no view change.

| Option | Why not |
|---|---|
| Fewer round trips | They are the slack for missed passes; see the fixed timeouts above. |
| Gateways report a slow proposer, as they report a silent one | Nobody reports if the whole sequencer is slow. |
| Complain after completed passes with two different gateways | Estimated at 11 hours until 21 satellites have had them. |
| **Complain after one completed pass with a connected gateway** | chosen |

One gateway can fake such a pass. It has pending anchors only of its own center to show, since other satellites bring the
blocks with all others, so those anchors do not count. The complaint is signed only during the pass, so a quorum needs 21
such passes within two periods.

`reference` with `--set gather_delay_ms`, which makes *every* proposer hold items, satellites included:

| Hold | 2 h | 3 h | 4 h | 5 h | 6 h | 16 h |
|---|---|---|---|---|---|---|
| p99 ratio (view changes) | 1.24 (0) | 1.41 (0) | 1.61 (2) | 2.42 (11) | 3.29 (18) | 3.93 (14) |
| Before | not run | not run | 1.52 (0) | not run | not run | 3.31 (0) |

So a proposer keeps its view only below 4 hours. If all its successors are as slow, replacing it makes things worse. A
`delay` center that is the single proposer, and releases items when 15 satellites have complained, reaches 1.38, against
2.25 before.

The rule needs passes of more than 5 minutes, a WAN and a ground proposer. Without a WAN the same center reaches 2.22 on
`no-wan`, where an honest proposer has 1.28. A pass with the proposer itself would be evidence there, but a proposer avoids
that by sending no summary, so it was not built.

## The remaining deadlines

The [protocol page](../docs/protocol/root-protocol.md#view-changes) has the main ones.

- In a two-way pass with a gateway that hears the ground proposer or a quorum of gateways, a satellite complains if no block holds a pending item after 5 minutes of the pass, and the item has waited
  30 minutes and two block intervals. The anchors of that gateway's center do not count, nor anchors that their center's interval holds back.
- The 3 round trips of a pending item are extended by the item's interval, up to 6 hours.
- An anchor's wait belongs to the size at which it starts, and runs while the tip leads to that size. So neither a merged anchor nor a block with only the earlier anchors restarts it.
- A satellite also signs for each following rank while the rank before is silent, up to five ranks, unless its last two views failed.
- A gateway's heartbeat names the ground proposers that it has not heard on the WAN for 25 minutes.
- The hour before the return to the sequencer doubles with each term whose sequencer lasted less than three days.

On `reference`, these deadlines let a faulty ground proposer delay each item by 3 to 4 hours.
