# The bytes of a pass do not grow with the fleet

## Problem

With 648 satellites and no crosslinks, the ledger took 505 kB of a 960 kB pass at p99. Every satellite got every vote, outcome and cancellation, although it could only
return them to a gateway that had them already. Prototypes that dropped this carriage everywhere raised the on-board p99 of `reference` from 10.6 to 12.9 hours.

## Who carries

| Question | Chosen | Rejected, by reading |
|---|---|---|
| Who decides | The gateway, per pass, for both layers. It has the whole plan and sees the WAN | Each layer by itself: two copies of one rule |
| Small fleets | Up to 64 voters flood as before | One rule for all. It detects a partition only after a satellite has crossed it, which lengthens waits to save 15 kB |
| How a gateway sees a partition | A heartbeat of another gateway arrives through a third node | A closed WAN session. One dead gateway would make all others flood, and a silent session would hide a partition |
| If the plan is wrong | Overdue commands and anchors, and the votes of a stalled root, go to every satellite | Trusting the plan: a planner could hide the crosslinks that pass a censoring gateway |
| The inventory | The gateway answers with the items that the satellite has listed. The satellite first names whose data it holds, so the answer costs no scan of the fleet | Set reconciliation: the difference is nearly the whole fleet's data. Only the peer's own items: a former carrier would downlink all that it holds in every pass |

The barrier is unchanged. A direct pass omits cancellations for a target only if it carries nothing for that target, and the satellite has listed none of its commands.

## Blocks and certificates

Once the votes were gone, certificates were the largest part, which I had not expected. A storm makes a block every 20 s. A certificate then has 57 signer groups of 87 bytes, and each new height in a pass brings another.

A satellite cannot take one merged anchor per log instead of the blocks. Its vote counts for every ancestor, and any ancestor can become final by itself. A forked center and a faulty proposer could put
one branch in that ancestor and the other in the tip. Only the hashes at each cut refute that, and those are most of an anchor's bytes. Blocks below a prepare certificate could be skipped, which saves at most half, and needs a tree whose blocks have no state.

So a large fleet has fewer blocks. A fixed 3 minutes would be a large part of the wait of a fleet with dense crosslinks, so the interval is 1/32 of the time that the blocks in flight span.
One prepare certificate per pass was rejected: the commit vote would be older by the length of a pass, about 7% of the wait.
