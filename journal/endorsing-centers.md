# Collecting endorsements without delaying an anchor

**Problem.** [Endorsed checkpoints](endorsed-rulings.md) put 30 signatures from six centers on a burn's critical path. An endorser that is down,
slow or lying must never cost more than two phases would, and the work must not grow with the square of 42 centers.

## When the anchor enters a block

| Option | Result |
|---|---|
| The log's validators hold the anchor for up to 2 s, and attach the endorsement | The first design. Each absent endorser delays every anchor. An idle log has no new anchor for a returning one to sign. |
| **The anchor is pending at once, and the endorsement is an item of its own** | Collection takes one WAN round trip and a sync, inside the proposer's gathering delay of 3 s. A later endorsement goes into the next block, 20 s on. |

A proposer ends a log's anchor at its endorsement, so a following unendorsed anchor waits one block interval. That, and the slot that a late endorsement takes from
its center's quota, is all that an endorser can add to two phases. Before an item that can close the log, the proposer takes every anchor.

A missing endorsement starts no deadline at satellites: a view change takes longer than the phase that it would save. The sequencer's gateways refuse
a block that omits one. A single proposer, after a view change, can omit them, and no alert says so.

## Who collects

| Option | Requests and shares per anchor, with 42 centers |
|---|---|
| Endorsers send shares to every gateway | 1,806 |
| Every endorser's gateway collects | 588 |
| Each endorser's gateway aggregates its own center | Few, but any one stopped gateway costs the whole fleet a phase |
| **The log's own gateway, and two others after 0.5 s** | 84; at most 252 |

The counts are computed. Validators keep no state per request, and the gateway repeats it. One whose chain ends elsewhere answers with that end. The gateway then
merges pending anchors from there, or shows the end to the log's validators, which answer with a range or with evidence. Each center's five shares are verified as
one sum, which also names a lying center that the threshold did not need.

The endorser runs on a thread of its own, and shares only the disk with consensus: one record of three copies per anchor.

## A lost record

A validator without a record waits for the reports of five peers. At a center's first start that needs six running validators, although its ledger needs five.
So four suffice if none of them has ever endorsed. A report holds certificates, or one faulty peer could name a size that no head reaches.
A record from an old backup is not detected, and counts among the center's two faults.

## Waits

Simulated hours, p50 / p99, under the combined faults with rebooking. A cell pools 5 runs of 300 burns, on seeds that were not used before. The plans were
optimized for one sweep, and the planner is that of commit 1efeac3d, which books no contact for the uplink. The bound is one sweep over the passes flown.

| `walker` fleet | Root proof | Bound | On board |
|---|---|---|---|
| Two phases | 3.15 / 3.94 | 1.62 / 2.35 | 4.06 / 6.50 |
| Six of six endorsers | 1.60 / 2.03 | 1.59 / 2.02 | 2.45 / 4.36 |

The mode alone gives 0.52 of the proof's wait and 0.67 of the wait until on board, at p99. The proof is within 0.01 h of its bound, so five of six can gain no more
under these faults, whose restarts last 2 minutes. It pays only in a long outage of a center. One two-phase run flew 794 passes, one more than its limit.
Five of six and the two other fleets are not measured; `--set endorsement_threshold=5` selects the former.

## Seeds

| Seeds with endorsers | CPU time per seed | Reach an undecided tail |
|---|---|---|
| General: 2 to 5 centers, a day of all faults | 23 and 40 s in two profiles | Not counted |
| **From 100,000,000: one fork, in the first hours** | 2.8 s | 92 of 140 |

The profile of a general seed is flat: no function but the allocator exceeds 4%, and the validators' ordinary work leads. So the cheaper seeds leave out the faults
that have nothing to do with a fork, and keep every check. The attacker asks honest endorsers for shares on both branches, and in half of the seeds no holder of the log serves a range.

All 140 of the short seeds that were run have passed. 92 reached an undecided tail and 85 a ruling. The check permits a tail without one only if its block was abandoned or an assumption fails.
An endorser served ranges in 48. Before the root had its new rulings, a general seed and both fork tests failed with a contested tail, as they should.

Two phases stay the default until 10,000 new seeds have passed, and a tester who wrote none of this has failed to break it.
