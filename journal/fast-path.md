# Finality in one sweep

The wait for a root proof was at the floor of two voting phases (ratio 1.00), so no tuning could shorten it. One phase of 21
votes halts for good if the ground equivocates ([rejected-foundations](rejected-foundations.md)). The design here adds a third
kind of vote that locks its signer, a larger quorum `Q`, and an endorsement by every gateway, which keeps the locks on one chain.
Its rules had been checked on an abstract model only. `docs/protocol/root-protocol.md` states them as built.

## The four quorums

All four are built and chosen at genesis. The figures are simulated, with 31 satellites, 300 commands and one seed.

| | `off` | `high`, 28 | `medium`, 26 | `low`, 21 |
|---|---|---|---|---|
| `reference`, wait p50 / p99 (h) | 4.96 / 6.37 | 3.99 / 4.97 | 3.51 / 4.56 | 2.56 / 3.56 |
| `missed-passes` | 6.95 / 8.75 | 6.08 / 8.15 | 5.15 / 7.70 | 3.55 / 4.97 |
| `ten-byzantine` | 10.81 / 16.30 | 10.81 / 16.30 | 10.81 / 16.30 | 5.34 / 9.67 |
| `ground-outage` | 5.68 / 13.84 | 4.61 / 13.84 | 4.16 / 13.84 | 3.15 / 13.84 |
| `reference`, bytes per pass p50 / p99 (kB) | 6.5 / 74 | 7.1 / 75 | 7.0 / 72 | 6.5 / 62 |
| `reference`, largest satellite disk (kB) | 591 | 579 | 572 | 530 |
| View change: from the loss of three centers to the first proof of a later command (h) | 16.51 | 16.51 | 16.51 | 16.51 |
| All gateways equivocate and split the locks 16 to 15: the root resumes with | 21 satellites | 27 | 31 | an emergency release |
| Time until it does, with a gateway as the next proposer (h) | one view change | 9; 11 with 4 silent | 14; with 1 silent, 7 after a release | 4 after the release |
| P2 holds with this many Byzantine satellites | 10 | 10 | 10; 5 after a release | 10; 0 after a release |

`high` is the default because it is the smallest quorum with which the root recovers by itself from any behavior of the ground
while the satellites that the fast path can spare are silent, and P2 keeps its single assumption. `low` gains twice as much,
and halves the wait with ten Byzantine satellites, but after a compromise of all gateways the governors must choose between a
halt and P2.

We expected the third vote to add half to the bytes of a pass. It adds 9% at p50 and 2% at p99, because blocks become final
sooner and fewer are in flight. With `low` the passes shrink. A view change costs nothing extra: by the time 21 complaints
have met, the next proposer has the endorsed blocks.

The fast path needs every gateway. While one is down or Byzantine the wait is the two-phase one, 1.2 times the fast floor at
p50. No scenario became slower. A gateway's restart also costs one sweep of the fast path, until its nonce is certified.

## Decisions

- **`Q` is a field of the committee,** not a parameter or a registry extension. A proof holds the chain of committees and no
  registry, so an offline verifier learns `Q` with no new part, and enabling the fast path is a committee change by construction.
- **A gateway's nonce is a rejoin request.** The pool, the quota of one per node above the final head, and the outbidding of
  an earlier start already existed.
- **Shares travel between the root replicas,** not in the sequencer's shares. The sequencer signs what other gateways attest,
  and an endorsement must be the gateway's own check. Shares are verified only as an aggregate, with one pairing instead of
  five: a gateway that sends an invalid one could as well send none.
- **A pass carries only the highest endorsement,** 99 bytes, since a fast vote counts for the block's ancestors.
- **There is no fast path under `lock_rule = reports`.** A new view there drops the uncertified blocks, which a fast lock forbids.

## Rules that needed repair

None of these changes weakens the safety argument.

1. **Reports became denials.** The design had each satellite report its fast lock, which denies every other block. A receiver
   cannot evaluate that without the lock's ancestry, and the locks can lie on 31 branches. A Byzantine satellite can also give
   the proposer another report than the locked satellites, so that the proposer builds on a release that they never see. A
   satellite now signs the denial of one block, at a fork of two endorsed branches. Equal statements aggregate into a
   certificate of 107 bytes that every node can verify. The price is that a new branch needs a new sweep of denials. Branches
   with a fast vote therefore come first, so that gateways cannot prolong a halt by endorsing more blocks. The two
   highest are always kept too, because nodes can disagree on the votes ([fast-path-review](fast-path-review.md)).
2. **"Extend the highest endorsed block" can halt the root.** A branch that changes the gateways can be endorsed by the new set
   and be higher than the branch on which satellites are locked, although each set has an honest member. The proposer now
   considers only endorsed blocks that allow a fast vote.
3. **Readmission lost fast locks.** A block can now be final while no honest node has a prepare certificate for it, so the
   certified base of a readmission is not enough. The readmission carries the highest reported endorsement. A satellite
   waits for that block, locks on the highest endorsed one, and
   signs neither fast votes nor denials until its rejoin is final.
4. **The emergency release names only its block.** It is an ordinary pending governance operation. The conflicting endorsed
   blocks and the `f + 1` denials are relayed anyway, and each node checks that it holds them.

## What the checks found in the implementation

- The model check found that relaying only the highest endorsement hid a fast lock if that endorsement was of a later view or
  followed a committee change. It cost a view.
- It also found that releases, and the denials for an emergency release, were sent only to a peer known to hold the block. A
  released branch is no longer relayed, so a locked satellite with only one-way passes would have stayed locked.
- After a release, the fleet waited for the deadline of a view that had already chosen the losing branch: 48 hours with `high`
  and 43 after an emergency release. Satellites now complain at once, which gives the 4 to 14 hours above.

## The model check

Three production replicas run against one Byzantine satellite and an adversary with every gateway key, for `Q` = 4 and 3. From
the reached states, a production gateway must finalize a new anchor while the Byzantine satellite stays silent.

Endorsements and releases multiplied the states: 4.0 million for the trees of 3 blocks with `Q` = 4, and over the limit of 5 million for a
single tree of 4. Satellites influence each other only through signatures, so the search now treats all states with one sequence of
signatures as a group, which leaves 0.29 million. Resumption needs real replicas, so it is checked from every state with 2
blocks, and from one state per combination of signatures with 3. One false alarm came from the model itself, which identified
a disk by its heights and so confused two conflicting certificates. Under `lock_rule = reports` it found that a satellite whose disk
comes back after it has signed a rejoin request cannot report while that request is certified but not final. It has lost a disk,
so the model counts it toward `f`; the rule is unchanged.

| Mutant `root-fast-*` | Caught by |
|---|---|
| `counts-prepare-votes`, `no-lock`, `lock-not-stored`, `release-too-small`, `release-without-conflict` | Two conflicting final blocks, in a tree of 2 |
| `denial-within-view`, `release-by-equivocation` | The same, in a tree of 3 |
| `release-by-lower-view`, `release-of-ancestors` | The same, in a tree of 4 |
| `vote-without-certificate`, `vote-in-any-view-if-unlocked` | A root that does not resume, in a tree of 2 |
| `votes-across-views`, `proposal-is-endorsement`, `endorses-without-nonce`, `endorses-two-chains`, `vote-across-gateway-change`, `vote-for-committee-change`, `proposer-ignores-endorsement`, `denial-while-rejoining`, `readmits-without-lock`, `emergency-release-by-default` | A test of that rule |

The model has four satellites, no honest endorser and no readmission. A rejoin together with denials takes 3 blocks in 2 views, and
that search exceeded 100,000 replica states, with no violation until then. Those cases rest on the tests of the rules, and on the simulator's
seeds, which draw all quorums, a withholding gateway and equivocating gateways.

## The rejoin model in two views

`check_rejoin_in_three_blocks` had been cut to one view under a fast quorum, because its search exceeded 100,000 replica states. The
suspicion was an unbounded state, such as a nonce drawn again and again. It was not: the largest tree has 110,343 states, and the limit only guards
memory. With a limit of 150,000 the two views are back, and with them denials together with a rejoin. All 54 trees pass for each fleet,
in 67 CPU-minutes of a release build, with 9.2 GB on six threads.

| Fleet | Global states | Resumptions |
|---|---|---|
| Fast quorum `high` | 3,035,715 | 1,157,115 |
| Fast quorum `low` | 2,922,608 | 1,090,375 |
| Two phases, `unlock` | 104,548 | 59,887 |
| Two phases, `reports` | 211,697 | 161,696 |
