# Seeds for reads, cancellations and changes of centers

**Problem.** 10,000 seeds missed the bugs in which a burn outlived its cancellation, a log kept one copy, or an entry read as absent. No seed filled a quota or
destroyed a center, and the auditor discarded errors.

**Design.** The millions of a seed's number select a [family](../docs/testing/scenarios.md#random-faults), so the seeds that tests name keep their cases. One generator
for everything was rejected: the observer would need an excuse for each combination of a destroyed center with a fork or a lost satellite disk.

All seeds got four stricter checks. A command must not run after a pass over a gateway that held its cancellation, or if every gateway held that before the command
was root-final. A lookup must not deny a command that has a receipt. Each followed entry of a forked log must end root-final or orphaned, unless witness votes make
its tail undecidable.

| Seeds | Result |
|---|---|
| 800,000 to 800,199, two phases, before these checks | 800189 [fails](bug-root-halts-on-slow-uplinks.md) |
| 801,000 to 801,199, witness votes, before these checks | All pass |
| 1,000,000 to 1,000,015 | All pass. 1,000,010 first failed because validators refuse a revoked auditor before the root has ruled |
| 2,000,000 to 2,000,015 | All pass |
| 3,000,000 to 3,000,005 | All pass |

| Defect put back | Failing seeds |
|---|---|
| `log-has-one-mirror` | 3,000,003 and 3,000,004, of three |
| `cancellation-ends-with-its-epoch` | 0 of 13 |
| The same, and no root-final bundle replaces a receipt | 0 of 15 |
| `courier-releases-command-after-sent-cancellation` | 0 of 14 |
| `gate-limits-cancellation-of-pending-command` | 0 of 13 |
| A log's size is read without a lease | 0 of 13 |

So at first only the family of center changes found its bugs. There were three reasons.

- **Each fix has several parts, and one hides the loss of another.** Without the quota's exemption, the gate still waits for a cancellation that the courier holds, and the burn ends
  as `missed`. The mutants named `seeds-` undo all parts, and a command on board must now end in the first pass that could deliver its cancellation.
- **Random contacts almost never have the needed order.** A cancellation seed now draws one of four cases, with contacts of its own.
- **Other faults excused the run.** Over half of these seeds now have none but Byzantine satellites.

| Mutant | Case | Failing seeds, of the first ones with that case |
|---|---|---|
| `seeds-void-cancellation-with-its-epoch` | `ClosingOverCrosslinks` | 3 of 16: 2,000,005, 008 and 017 |
| `seeds-release-command-after-sent-cancellation` | `FadingPasses` | 5 of 24: 2,000,030, 047, 050, 059 and 064 |
| `seeds-ignore-cancellation-beyond-quota` | `FullQuota` | 5 of 10: 2,000,010, 013, 026, 027 and 049 |
| `seeds-drop-cancellation-of-destroyed-center` | `DestroyedCenter` | 4 of 10: 2,000,009, 021, 024 and 042 |
| `seeds-ask-no-mirror-after-refusal` | Reads of a center on old disks | 2 of 10: 1,000,008 and 016 |
| `log-has-one-mirror` | Center changes | 2 of 2: 3,000,003 and 004 |

A run is chaotic, so a change of any node's messages can make a mutant survive the two or three seeds of its test. The rates above say how many more to try.

**Failed attempts.** Cut passes with a slow downlink found nothing in 12 seeds: the link repeats a lost frame as soon as any acknowledgement arrives. The downlink must end first, and the
gateway must then rebuild its queue, which a new command causes. Reads just after a rebuilt center's start found nothing in 5 seeds. Old disks at a center without
mirrors failed rightly (1,000,065), since a validator can hold an entry without a proof; that draw now needs mirrors.

**What the unchanged code showed.** Four of about 32 seeds of center changes failed.

| Seeds | Seen as | Cause |
|---|---|---|
| 3,000,024 and 025 | A read at a retired center timed out, although two mirrors held the entry | Harness: after 100 timeouts a client's timers fire 10 s late. They are now punctual during an audited read |
| 3,000,007 | An added center accepted no entries | Harness: the client was a retired gateway, whose key is rightly refused |
| 3,000,030 | A retired center's log had one copy | It passes since mirrors confirm a closed log's signatures with earlier validator sets. That this was the cause was not isolated |

**Not covered.** The seeds lower only the gate's pending quota, not its record quota or the couriers' stores. Nothing compares explanations with the runs. No seed finds a
log's size that is read without a lease, or draws a [predecessor that overtakes a cancellation](bug-predecessor-overtakes-cancellation.md) on purpose.
