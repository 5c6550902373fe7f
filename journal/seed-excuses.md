# What the checks still excuse

## Problem

10,000 seeds had passed while accepted burns were lost. The check excused any miss after any restart, and a fork at any time
excused `unauthorized`. Only 0.6% of the seeds ran the shipped defaults.

A first step replaced that with one question, "could the command have run?", gave half of the seeds the defaults, and drew
predecessors, `gateway-down`, false briefings and copied cancellations. It changed two tests of the observer. One now expects a
second violation. The other's hold needs a satellite without a counter, and `flag_hold_with_a_current_disk` covers the rest. A
reader who wrote none of this found both as strict as before, then listed every remaining excuse and tried to remove it.

## Removed or narrowed

| Excuse | Now |
|---|---|
| A command without `execute_at` could run any number of hours late | In the seeds it starts within 60 s of its first opportunity |
| Nothing checked that a predecessor had run | A safety rule does |
| A fork excused its center's P1, reports, passes and cancellations at all times | Only from its start, and only in the forked epoch |
| A target that is ever Byzantine excused every miss | Only from the start of that fault |
| Any logged cancellation excused a miss, and the first copy stood for all | Only a copy with authority counts |
| A start with a wrong clock excused misses until the next start | Only until the clock and most peers are right |
| A peer's wrong time counted for ever, also if it was off | For a day, and only with power |
| An outage of 30 minutes needed a pass | 49 minutes: the gate writes every 10 |
| Any lost disk excused every later delivery | Not that of a command for the new incarnation |
| A center's clock that was once far ahead excused the delivery | Only the passes during that fault |
| Any restart, wrong clock or hacked gateway excused `effect-unknown`; any old disk excused `held` | Both need an old disk after the command's issue, or an old disk and a wrong clock |
| A cancellation, retirement or lost disk excused outcomes before it | The cause must precede the decision |
| Any `center-byzantine` fault excused stalled readers and missing rulings | Only an anchor that no validator holds |
| A retired target, a short window or a silent predecessor skipped every check | Their decisions are judged, and a command on board must end |

Copied cancellations came only from the strategy `hide`. Now an unrelated operator logs them in half of the seeds, before the owner.

## Remaining

| Excuse | Why |
|---|---|
| A Byzantine satellite's outcomes | No fault ends with a new key, so it can sign anything at any time |
| The target was off, or no usable pass came in time; none followed a long outage | The message never arrived |
| A pass below 32 KiB, one-way, or with a faulty or quorumless center; crosslinks | The observer cannot prove that they carry a bundle. This is its limit, not the product's |
| A hold after an old disk, until a confirmation; a predecessor's run or an unsent outcome on a lost disk | The record no longer exists |
| A command for an earlier incarnation. Each start during a rejoin adds one | A nonce on an old disk proves nothing |
| Most peers report a wrong time; the own clock is wrong and no gateway, or only one against a neighbor, disputes it | The same messages occur when the other side is wrong |
| A center sends nothing that has expired by its clock | It has no other time, and resumes once the clock is corrected |
| The gateway lacks the witnessed block | The gate checks that block's registry, and validators hold only its header |
| A cancellation without authority delays an overdue command until a gateway that holds the command is heard | Only the command shows the authority, and guessing would run cancelled burns |
| A routine command of a forked epoch ends as `unauthorized` | Its receipt is void. **Avoidable** if it is root-final: the gate could take the newer proof. Not built |
| A Byzantine center's log, and entries below its private anchor | Nobody else holds them |
| No delivery to a retired satellite, or of an image that the operators' gateway has lost | By design; the image exists nowhere else |
| An undecided tail | Only while no honest validator's branch holds the locks of a quorum of honest satellites |
| Conflicting blocks after a readmission of more than `f` satellites with unreported votes | Outside the fault model. Such seeds are listed, and not counted as passed |

## What the stricter seeds found

The first 1,200 seeds ran the fast path; the next 2,800 ran witness votes too. Each fault has a test of its own, except the last two.

| Fault | Seen as |
|---|---|
| A gateway listed an unauthorized cancellation in its briefing, got the command later in that pass, and never corrected the list | After a restart, burns ran about an hour late |
| All satellites' clocks jumped by months, and two neighbors outvoted the only gateway | Valid commands ended as `expired` or `missed`, in 6 of 2,800 seeds |
| A peer learned of a rotation during a pass, and the sender kept the old key | The rest of the pass was lost, and a burn missed |
| A catch-up link answered first under the old key, and probes for the main link used that key too | The same |
| A target whose clock was ahead dropped the bundle of an accepted load | It never collected the image |
| After a fork, restarted validators forwarded a shorter branch's certificate to each other without end | Seeds that ran for minutes |
| The first link fix made a sender retry its old key after losses, and a catch-up link took over the session | A lost pass |
| A history proof refused every witnessed header | Every audit failed |

A summary with a vote of an unknown phase also crashed satellites, for the few commits in which that phase had no table.

## Wrong guesses

- **The check of old disks takes a fork for an old disk.** It does stop a center whose keys have signed a private anchor, and rightly:
  the two cases look alike. The simulator was wrong to count such validators as a quorum, and again for a witnessed private anchor
  (20 of 2,800 seeds). It still counts them if their log has not forked.
- **Streams livelock on `SequenceConflict`.** The client behind the twins has no quorum for its lookup. Once it has one, it signs again:
  `log_entry_of_client_that_twins_of_the_leader_have_cut_off`.
- **A censoring satellite spins on its replica's deadline.** It was the deadline of catch-up links that it never polls.

## Mutants

Seeds that fail with each mutant, from seed 0 on:

| Fault | Mutant | Failing seeds |
|---|---|---|
| G1 | `gate-ends-cancellation-without-authority`; `gate-keeps-first-copy-of-cancellation`; `courier-merges-copies-of-cancellation` | 0 of 32; 0 of 100; 0 of 100 |
| G2 | `gate-trusts-young-disk` | 0 of 100 |
| G3 | `gate-needs-pass-after-restart`; `gate-lets-one-gateway-outvote-neighbors` | 3 of 100; 0 of 100 |
| G4 | `gate-prunes-named-predecessor` with `gate-prunes-successes-early` | 4 of 100 |
| G5 | `approval-ignores-start-deadline`; `approval-splits-campaign`; `approval-replays-orphaned-burn` | 16 of 16; 16 of 16; 2 of 100 |

A scenario's rollback is 3 hours old, and G2 needs one of less than an hour. The patches of G1 and G2 name the gate's model check and a
fleet test instead.

## Seeds 0 to 10,019

At ff9667d2, 9,975 pass and 35 fail. Seed 2490 leaves the fault model. Nine had no verdict after 130 s: 1708, 3628, 5817, 6792, 7261, 7325,
8544, 9379 and 9780. Half of the seeds ran the defaults, and 1,094 enabled witness votes by governance. Honest satellites held claims
in 829 seeds, a resolution in 757, an undecided tail in 308 and a ruling in 193.

No excuse was added for these failures. The causes come from reading the faults and outcomes of some of the seeds, and none is confirmed.

| Seeds | Failure | Suspected cause |
|---|---|---|
| 9990 | A cancelled command ran | All satellites started 133 days ahead, so the target ended its cancellation as `expired`. The command was later held, and the simulated operators confirmed it. Fixed since: a cancellation that expires also ends its unseen command, and the seed passes |
| 3313 | A burn ran 1,419 s late | The gate followed a step that the only gateway shared. It kept that time after the correction, perhaps because old reports of two neighbors outvoted the gateway |
| 5920, 9692 | P1: a validator of the next epoch reports a final submission as absent | Unknown. Both follow `hide-fork` |
| 5848, 6202 | An outcome is not root-final when due | Unknown |
| 1796 | A decidable dispute does not end | Unknown. The check knows only two of the documented obstacles |
| 1255, 2878, 3644, 8843 | P5: accepted before the floor | Probably the harness: all four draw `EquivocatingGateways`, which hands anchors to satellites without a pass |
| 5821, 6820, 8085, 8349, 8558, 9055 | An accepted command waits, and ends as `unauthorized` | A routine command of a forked epoch |
| 2901, 4178, 5592, 5752, 6033, 6056, 6779, 9086, 9775, 10011 | A timed command is missed | Unknown |
| 3286, 3426, 3676, 4095, 5137, 5978, 7126, 9425 | A command does not start at its first opportunity | Unknown |
