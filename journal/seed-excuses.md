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

A second reader found five of the new excuses too wide. The last two rows came from trying to remove more.

| Excuse | Now |
|---|---|
| Every start after a lost disk counted as a rejoin | Only until a pass could have delivered the final rejoin |
| A wrong clock and any wrong report since the start excused a step | The errors must have one sign, and coincide before that peer's next report |
| After a copied cancellation, only a pass connected to the command's center counted, and only after root finality | Also a gateway that has held the command since its release. A routine command needs only its receipt |
| A center that is ever Byzantine excused its routine commands | Only if the fault starts before their deadline |
| A private anchor excused the delivery of root-final commands | Removed |
| A pass over a center without a quorum, or with a fork, did not count | It counts for deliveries, cancellations and clocks |
| A fork excused `unauthorized` | Removed, since the gate now keeps such a command |

## Remaining

| Excuse | Why |
|---|---|
| A Byzantine satellite's outcomes | No fault ends with a new key, so it can sign anything at any time |
| The target was off, or no usable pass came in time; none followed a long outage | The message never arrived |
| A pass below 32 KiB, one-way, or with a faulty gateway; crosslinks | The observer cannot prove that they carry a bundle. This is its limit, not the product's |
| A hold after an old disk, until a confirmation; a predecessor's run or an unsent outcome on a lost disk | The record no longer exists |
| A command for an earlier incarnation. Each start adds one until the satellite can know that its rejoin is final | A nonce on an old disk proves nothing |
| Most peers report a wrong time; the own clock is wrong and no gateway, or only one against a neighbor, disputes it | The same messages occur when the other side is wrong |
| A center sends nothing that has expired by its clock | It has no other time, and resumes once the clock is corrected |
| A cancellation without authority delays an overdue command until a gateway that holds the command is heard | Only the command shows the authority, and guessing would run cancelled burns |
| A hold of a command whose ledger time precedes a start from an old disk, because the center's clock was behind | The gate sees the same two times if the operator's clock was ahead, and then the command may have run |
| A Byzantine center's log, and entries that only its private anchor covers | Nobody else holds them |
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

## The first 10,020 seeds

At ff9667d2, 35 failed and 9 had no verdict after 130 s. Later runs added 13 of 4,000, 4 of 10,000 and 2 of 1,000. A run is chaotic: any change to a
node's messages changes the later draws, so a seed that passes again proves little, and each full run is a new sample. The gate's and
the root's faults are in their own entries. These are the others:

| Seeds | Seen as | Cause | Fix |
|---|---|---|---|
| 3286, 3426 | A late start | A satellite learned of a gateway's new key in a pass, and had nothing to send. The gateway's next frame under the old key opened a catch-up link, which took over the session | The satellite probes under the new key until it is answered |
| 3676 | A late start | Invalid messages that a hacked gateway had sent hours ago were deferred. Their retry got the repaired gateway ignored | The first invalid one drops the rest |
| 5848 | An outcome in no honest log | It was root-final only at a fallback center, and the gateway waited a day | It is logged again at once |
| 6202 | A confirmation took a day | An idle submitter signed for a closed epoch | It leaves the epoch with the head that closes it |
| 775 | A validator never stored the anchored branch | It retried the repair of a span of its losing branch, ahead of the rollback | Every failed repair yields a turn, and a rollback ends it |
| 5973 | A root-final burn was never uplinked | Validators missed its anchor, met a private one, and later fetched the older head only for reads | That head releases commands too |
| 10819 | A late start | A center's clock had been ahead. Its idle validators noticed the correction only at the next commit | A step back runs their timers |
| 1241, 3628 | No verdict | After a fork, each message made a replica walk the other branch 64 times | Conflicting blocks are marked |
| 1255, 2878, 3644, 8843 | P5 | Harness: forged blocks reached satellites without a contact | They arrive with the next uplink. Claims occur in 8.4% of the seeds, against 8.3% |
| 2631, 9086 | A missed successor | Harness: after a rejoin it named a predecessor that nobody had issued | It names the issued order |
| 901 | The root halts after a readmission | Intact satellites were locked on two branches above the uncertified base | Harness: operators redraft with `--discard-uncertified`, as the runbook says. A voting rule could avoid that day: claims on an ancestor of the lock's block |

Four checks were wrong, and accept more now:

| Seeds | Check | Why no design could pass it |
|---|---|---|
| 4095, 7126 | A hold that one rule excused by the center's slow clock was a late start to another | See the table of excuses. Both rules now use the logged time, which is narrower than "any slow clock" |
| 10573 | The same, for a second start before any pass had followed an old disk | Only a peer can date a start, and no uptime spans an outage |
| 6202 | The deadline of a released command ignored the time of its hold | Operators decide that time. The check failed only between a release and its root finality |
| 4374, 6894 | "The root never ruled" read the command's status, in which `accepted` hides `orphaned` | The root had ruled |

Seed 2490 stays outside the fault model: all four satellites and the only gateway lose their disks, while the center is down.

## Seeds 0 to 9,999

At e1473a2c, 9,999 pass, none fails, and 2490 leaves the fault model. 5,000 ran the defaults. Claims occurred in 838, a ruling in 265 and
a readmission in 1,026. The faults above were found in these same seeds, so this is no estimate for others.

Of about 1,900 seeds from 10,000 on, three failed, and 11149 left the fault model as 2490 does. Two are in the tables above. 11709 was
[fixed later](bug-clock-step-against-gateway.md): the target and both neighbors share a clock error of 274 days, and the only gateway was wrong until after the target had followed
it. A cancellation then expires, and ends its unseen command early. The observer seems to count that gateway's wrong reports as
confirmations of the true time; its excuse was not widened.

## The cost of a seed

The guess was signatures; they are hashes already, and all hashing took 5%. Counting events by kind showed that the ground tier took 78%,
most of it in retries that could not succeed. None of the nine slow seeds was a livelock: all ended within 60 s in the next full run. A seed takes 4.8 s on
average, and 10,000 cost 20 core-hours with idle time, against about 60 before.

| Change | Events in the seed that showed it |
|---|---|
| `NotReady` from a center without a quorum counts as a timeout, so the client slows down | 1.6 million heartbeats to 40,000 (seed 2) |
| Replaced validators copy other logs only every 2 h | 289,000 transfer jobs to 34,000 (seed 5) |
| A repeated submission or disconnection does not reset a validator's timer slack | 296,000 reports to 287,000 (seed 3) |

The first version slowed every client that saw 100 `NotReady` answers. Four seeds then failed, because a hedged request came after its
timeout. The rule now needs 30 s without activity, and no quorum. Mirror jobs are the largest remaining cost, at about a quarter.


## A third reader

The reader compared the changed checks with the old ones, and the table of excuses with the code. These were missing from the table:

| Excuse | Verdict, by reading |
|---|---|
| A routine command may run although it is reported as `orphaned` and terminal | It hid a fault: a missing entry of the uplink counted as proof that none occurred. Removed, and the report is no longer terminal |
| A fork excuses the delivery of its epoch's routine commands and cancellations, from the start of the fault | Needed once the satellite knows that the epoch has ended; too wide before that |
| A fork of any center excuses the acceptance of a command that was never logged | Needed for private receipts. A run must still reach a log |
| A log that forks at any time, even later, excuses a report that omits its outcomes | Too wide. The check lacks the end time of the lookup |
| A satellite that is Byzantine at any time is exempt from the checks of logging, reports and late starts | Too wide for late starts before the fault |
| After an old disk, any peer's wrong time excuses a hold | Only a time that is ahead needs it |
| A command whose signers are revoked by the end of the run has no deadline | Too wide once it is on board; random runs check that case |

The first was removed, and the last four were narrowed: a fork must start within an hour of the lookup, a compromise must precede the missed
start, the peer's time must be ahead, and the revoked command must not be on board. With that, at bc1a62bf, seeds 0 to 9,999 gave the same result.
Without the second excuse, seeds 578 and 590 of the first 600 fail, each on an orphaned routine command that never started. It stayed, because the
observer did not know when a gateway or satellite learned of the fork.

The reader's guess that such a command could not be cancelled either was wrong.

## Excuses by what nodes know

The simulator now shows the observer each honest node's root state.

| Excuse | Now |
|---|---|
| A fork excused its epoch's routine commands from the start of the fault | Only if the gateway of the first pass, or the target, knew that the epoch had ended. That is so in seeds 578 and 590 |
| A fork excused the cancellations of its epoch | Removed: their receipts outlast the epoch |
| A retirement excused a late start and `unauthorized` from its submission | Only once an honest node holds it as final or witnessed |
| A retired satellite's command needed no outcome | It gets none unless it is on board, since the satellite's key may have leaked. Its report must say that it cannot start |

Seed 701482 was [the observer's fault](bug-observer-phase-count.md). So was [seed 701176](bug-observer-skips-fully-forked-log.md).

Seed 5,000,490 was the read audit's fault. Twins had split a center, so the auditor reached three honest validators, none with a lease. The audit also counted the two
behind the partition, and expected the answer of a quorum. It now takes reachability from the function that routes the auditor's connections.

## 3,200 further seeds

The first 800 from each of 4, 5, 6 and 7 million ran at 007ae8e8 or 333e9094. One left the fault model, and eight failed.

| Seeds | Cause | State |
|---|---|---|
| 7,000,346, 7,000,359, 7,000,525 | [A retired center's log had two copies](bug-retired-log-has-two-copies.md) | Pass |
| 7,000,517, 7,000,754 | [The simulator delayed a fetch](bug-moved-mirror-lacks-open-log.md) | Pass |
| 5,000,490 | The read audit, as above | Passes |
| 4,000,655 | [The observer ignored a partition of the second branch](bug-observer-ignores-hidden-branch.md) | Passes |
| 7,000,765 | [The scenario's operator gave up on a retirement](bug-scenario-abandons-retirement.md) | Passes |
