# Collecting endorsements without delaying an anchor

**Problem.** [Endorsed checkpoints](endorsed-rulings.md) put 30 signatures from six centers on a burn's critical path. An endorser that is down,
slow or lying must never cost more than two phases would, and the work must not grow with the square of 42 centers.

## When the anchor enters a block

| Option | Result |
|---|---|
| The log's validators hold the anchor for up to 2 s, and attach the endorsement | The first design. Each absent endorser delays every anchor. An idle log has no new anchor for a returning one to sign. |
| **The anchor is pending at once, and the endorsement is an item of its own** | Collection takes one WAN round trip and a sync, inside the proposer's gathering delay of 3 s. A later endorsement goes into the next block, 20 s on. |

**Wrong guess: an endorser can add one block interval at most.** A proposer ended a log's anchor at its endorsement, and a late endorsement paid a slot of the quota and restarted its
center's interval. That interval doubles as the quota fills. An independent tester (a model) let one endorser answer after 200 s: 38 of 96 burns entered a block up to 880 s later than in two phases, and 8 got their proof up to 0.83 h later.

A block now takes every pending anchor, and a block of late endorsements counts toward no interval or quota. `propose_anchors_at_the_same_times_whether_endorsements_are_late_or_absent` compares both schedules.
The price is that an endorser which is always slower than the next anchor gives two phases.

A missing endorsement starts no deadline at satellites: a view change takes longer than the phase that it would save. The sequencer's gateways refuse
a block that omits one. A single proposer is named by the gateway, once an anchor whose shares came in time has stayed unendorsed for a minute.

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

A record from an old backup looks like that of a validator which was stopped, so every start asks the peers.

| Option | Verdict |
|---|---|
| Abstain for each log in which a peer is ahead | Not built. A rolling restart under load would cost the center its quorum for two sweeps |
| Peers remember a counter of each record | Not built. The counter would have to be durable at the peers before each share |
| **Adopt the peers' links, and abstain only if they do not continue the chain** | A restart costs one round trip. With five reports, an old record is found unless three other signers are faulty or old too |

If all seven are restored together, no peer knows more, and the center counts as faulty.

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

## The default

| Check | Result |
|---|---|
| 5,300 further fork seeds, with the endorsers in the committee | None left a fork unruled or reverted an entry within the fault model. 8 [halted after a readmission](bug-readmission-halts-root.md#a-committee-change-at-the-base), and 6 failed a check that was wrong or [read an earlier stage](bug-orphaned-approval-reverts-stage.md) |
| 2,800 more, with the endorsers in the registry | 2,062 reached an undecided tail, and 1,890 a ruling. 2 failed: [a burn whose witnessed block is abandoned waited for the ruling](bug-abandoned-block-withholds-burn.md) |
| [An independent tester (a model)](endorsement-test.md) | Broke only the claim on waits. The fixes were not tested independently |
| Real processes: 7 satellites, 2 of them faulty, and an equivocating sequencer | Ruled for the checkpoint that can be root-final |

Witness votes became the default on that evidence. It is short of the 10,000 seeds that were planned. The long model checks were not completed after the endorsers had moved, and the real-process test has not run with 31 satellites.
