# Reading witnessed proofs

Witness votes make a checkpoint root-final a sweep before its block is final, and the block may never become final. Every reader assumed
that root finality is a property of its newest head. About 100 expressions read a log's size or `is_active()` from that head.

## What a reader keeps

| Option | Result |
|---|---|
| The newest witnessed block, as a second head | Rejected. A later block may dispute a log below an anchor that is already root-final, so a status would go back. |
| Only a record proof per log | Rejected. Comparing a receipt with the anchor needs its frontier, and evidence needs its certificate. |
| **The largest witnessed anchor of each log, with frontier and certificate** | One accessor returns the head's state with that anchor in it. Most readers changed by one line. |

Validators split each receipt's tree at the witnessed anchor instead of the head's. A client therefore checks receipts against it without a
further round trip. Heartbeats carry the root-final size, so the read lease covers it, and a validator without a gateway learns it from peers.

## What still waits for a final head

Validators of a later epoch fetch a forked log only up to the head's anchor. A witnessed anchor in an undecided tail is thus on fewer disks.
So nothing is deleted on its strength: not the durable outbox, a gateway's entries, or a satellite's chain links. That costs one sweep of
retention. New anchors also stay on top of the head's, since the witnessed block may be abandoned.

## The gate

The gate must hold a block that covers the command, or it could miss an earlier revocation. Satellites do not store the witnessed block, so a
check at execution would make a restart miss a timed burn. The check precedes acceptance instead, which is stored. A revocation that is
only witnessed makes a command wait and does not refuse it, because a refusal is for good and the block is not.

## Subscriptions

Waiting at an undecided tail can last for ever, and skipping it leaves a gap if a ruling advances the log. A subscription skips it, and rewinds
into the old epoch if part of it wins. One that is created after the ruling from a later position cannot know of the gap, which led to [cursors](documented-limits.md#cursors).

## Wrong guesses

- The accessor returns 0 for an unknown log, which passed for "known up to size 0". A subscriber then never fetched the head with the next epoch.
- Record proofs verify against final heads only, unless the caller opts in. Two callers did not, so fresh history files failed to verify.
- The testbed and the promise check counted an entry as root-final only under a head. Runs that ended a sweep earlier lost their last outcomes.
- `center-delay` reported a stalled center. Its stolen keys had a withheld branch witnessed, so clients rightly refused its receipts. The check
  excused that only for a head's anchor.

## Measured

Simulated p99 waits. The earlier figures are those of the fast path.

| Case | Before | Target | Now |
|---|---|---|---|
| Three optimized fleets (Walker, polar, ground only), over the baseline's two-phase floor | 0.42, 0.42, 0.60 | 0.32, 0.32, 0.47 | 0.313, 0.302, 0.448 |
| The same with missed passes, restarts, weather and two satellites down, hours | 5.3, 6.1, 7.9 | 3.5, 3.3, 4.5 | 2.94, **3.49**, 3.86 |
| Each fault alone and all together, over one sweep | | 1.05 | at most 1.02 |
| `reference`, `missed-passes`, `ten-byzantine`, hours | 5.0, 8.2, 16.3 | 3.7, 5.2, 10.2 | 3.56, 4.97, 9.66 |
| The honest centers of `center-*`, over one sweep | 1.6 to 1.8 | 1.10 | 1.00 to 1.01 |
| `no-wan`, hours | 25.9 | 20 | **20.41** |
| `ground-outage`, `no-quorum`, `fleet-windows`, hours | 13.84, 25.40, 5.29 | at most 3% more | 13.84, 21.08, 5.29 |

The polar miss is the schedule's: one sweep over the flown passes takes 3.48 h.

The `no-wan` miss is the trip to the proposer. A flood through gateway 1001, with no delay, also gives 20.41 h. We expected that ordering the
proposers for one phase instead of two would help, but it selects the same gateway. Satellite 22 gives 19.07 h on the scenario's 300 commands, which is
chance: on 1,800 evenly spaced submissions it gives 21.03 h, and gateway 1001 20.50 h. Reaching the bound of 16.3 h needs votes on anchors without a proposer.

We later computed that bound for all 37 proposers. Of the 14 that the plan ranks first by p99, none beats 20.59 h over 1,800 submissions on the actual passes, against
20.60 h for gateway 1001. Ordering by p99 would select gateway 1005: 20.08 h on the scenario's commands, with a p50 of 14.3 instead of 11.9 h. So the order stays.

`ground-outage` takes 1.87 times one sweep because of the 13 commands of the outage's first 9 hours. They all become root-final 16.5 h after its start: a sweep each for
the complaints, the new view's certificate and the witness votes. No choice of the next proposer removes one. A sequencer of 3 gateways in 6 would, but would equivocate in every even partition.

`large-fleet` takes 2.54 / 2.89 h, against 4.01 / 4.40 h at 10e8ad4. Its p99 pass grew from 271 to 291 kB.

## Real processes

Two runs of `short` without a workload, on 32 cores that other jobs overloaded. The clock speed multiplies every scheduling delay.

| Run | Load average | Wait p50 / p99 (h) | One sweep (h) | Violations |
|---|---|---|---|---|
| 29 hours at speed 300, 300 commands | about 145 | 4.27 / 6.30 | 2.5 / 3.7 | 2 commands expired although a pass could have delivered them |
| 14 hours at speed 200, 130 commands | 60 to 100 | 2.70 / 3.89 | 2.40 / 3.80 | 0 |

We attribute the first run to the load, but did not show it: the second is also shorter, and ends before those two expiries. The whole scenario
still needs a run on an idle machine.
