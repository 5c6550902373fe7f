# Seeds for reads, cancellations and changes of centers

**Problem.** 10,000 seeds missed the bugs in which a burn outlived its cancellation, a log kept one copy, or an entry read as absent. No seed filled a quota or
destroyed a center, and the auditor discarded errors.

**Design.** The millions of a seed's number select a [family](../docs/scenarios.md#random-faults), so the seeds that tests name keep their cases. One generator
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

**So only the family of center changes is shown to find its bugs.** Each cancellation fix has several parts, and these mutants remove one; whether the others hide it, or the
draws miss it, is not known. The seeds lower only the gate's pending quota, not its record quota or the couriers' stores. Nothing compares explanations with the runs.
