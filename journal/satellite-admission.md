# Launches, new keys and retirements without a loss of the quorum

## Problem

`set-satellite` put a key into the committee at once. Adding 3 silent satellites to 6 raised the quorum from 5 to 7, and their retirement
needed that quorum. A key that was not on board, or the retirement of a working voter beside dead ones, could do the same. A check in the
client cannot prevent it: the gateways' reports lag by hours, and two centers can take two operations at once.

## Where a candidate lives

| Option | Result |
|---|---|
| In the registry, outside the committee | One committee change per launch. But statements verify against the chain of committees, so a satellite that is retired before it votes would lose its history, unless every verifier also took the registry's past |
| **In the committee, as `candidates`** | Two changes per launch. Proofs, links and the outcome chain find every key where they did before |

The registry's history is replayed from logged operations, and no log holds an admission. We considered logging it as an unsigned operation. That
advances `governance_sequence`, which voids a center's retirement, and lets a gateway fill the queue with subsets. The replay now compares
registries with every candidate taken as admitted.

## A new key

| Option | Result |
|---|---|
| The satellite leaves the quorum until it has signed | One rekey among 31 leaves 20 honest voters for a quorum of 21 if 10 are Byzantine. A fleet cannot rotate all keys at once |
| The previous key stays valid for everything until then | A leaked key goes on signing outcomes, and a history proof needs the time of the switch, which the root lacks |
| The previous key keeps only the vote and the link; a later admission switches | Built first. It halted `catch_up_from_empty_disks_after_every_key_is_replaced` for good: that test follows the manual, and destroys every previous key once the operation is in effect |
| **The same, and the operation waits for a quorum's signatures, under the new key where that is on board** | The signers switch in the operation's block, so a quorum survives the destruction. A rotation or a retirement takes one more sweep |

The same signatures make a retirement safe in any order: one that would leave no working quorum stays pending, and applies after the dead are retired.

That still let a key take effect that was not on board, after which no outcome of that satellite counted. We first meant to refuse it in `draft`, but a `next_key` reaches
the ground only in answer to the operation, so that would have refused the released procedure. `draft` now adds `require-proven-key`, with which the root also waits for that satellite's
signature under the new key. The operation then depends on one satellite's pass, so `--allow-unproven-key` omits the action for a lost or leaked key.

## A partial admission

Our first rule kept the quorum at two thirds of the members. That is unsafe. Take 21 voters, of which 6 are Byzantine, and a launch of 10, of which
4 are: 10 of 31. Hacked gateways let only those 4 through. Two quorums of 17 among 25 then share 9 satellites, which can all be Byzantine. The committee
therefore carries its bound on Byzantine members, which grows with each admitted one up to a third of all satellites. That gives 18 of 25. With 6 voters
and 3 candidates the quorum is never above two thirds.

Progress cannot be kept in that case, since the 10 can then be silent, and a censored candidate looks like a dead one.

## Batches

Each committee change stops the pipeline for two sweeps, and voids the signatures in flight. We launched 36 satellites, 2 of them silent, into a fleet of 7
with a satellite as proposer and passes every 1.5 to 6 hours (`admit_launch_of_36_in_at_most_two_committee_changes`, one seed).

| The proposer waits | Admissions |
|---|---|
| 3 hours from the first signature | 4 |
| 3 hours from the last | 4 |
| **6 hours from the last, at most 24** | at most 2 |

We guessed that a sweep would suffice. A satellite that proposes gets signatures only in its own passes, so its gaps exceed one. The wait is no rule of
validity, since the root has no time: a Byzantine proposer can cause one change per candidate, and no more.

## Why the root never drops a dead voter by itself

With 10 Byzantine satellites, progress after a partition needs every set of 21 to be a quorum. Safety then needs every other quorum to share 11 with each such
set, so it has 21 members too. Any automatic removal gives up one of the two: hacked gateways isolate one honest satellite until it is dropped, the Byzantine
ones fall silent, and 20 of 30 can never readmit it. So governance decides who is dead, and the root only makes every order of those decisions safe.

## The planner

We did not reproduce the reported 1 pass in 19 hours. In 96 ideal fleets with 3 silent satellites beside 6, we found three causes of lost passes:

- The misses of silent satellites made their station count as down, which cancelled up to 66 passes of working ones. Its probes, an hour apart, could then all go to
  a silent satellite, and it stayed down. A probe now takes the satellite with the fewest consecutive misses.
- Coming probes were charged to the budget, whose excess costs more than a satellite's shortfall. They are beside it now, and displace only a surplus pass.
- The search counted on the votes of candidates. The working satellites got 7 of their 10 passes in one fleet.
