# An observer that can find wrong executions

## Problem

10,000 seeds had passed while burns ran late, twice, after their cancellation and unlogged (faults A1 to A5 and B2). The
observer knew no windows and no cancellations, stopped watching a satellite after a rollback, took a receipt for a logged
outcome, and was given windows longer than every injected skew.

## Safety rules

They compare the calls of the flight software, at true time, with the signed orders. All run when the report is made,
because the testbed reads executions only then, and a routine command can run before its client holds the receipt. The
observer has its own copy of the 60 s tolerance: the mutant for A1 changes `get_start_deadline`, and an observer that
called it would agree with the mutant.

A satellite cannot know the time better than all its sources. Its skewed reading therefore counts as a time too, but only
if no gateway has passed since its start or for a day, a gateway is skewed the same way, or the error is below the transit
time of a report.

## When is an entry missing?

A run can end at any time, so "never logged" needs a deadline.

| Option | Verdict |
|---|---|
| A fixed number of hours | Not built. Honest p99 waits for the root range from 1.2 h (polar orbits) to 26 h (`no-wan`), and have no bound without a quorum |
| A multiple of the contact floor | Not built. View changes are not in the floor |
| Count the satellite's logged chain heads | Not built. A satellite that reports nothing would pass |
| Usable passes of the actual plan, each followed by a root-final entry of its center | Chosen |

The last one takes the passes from the scenario and the root's progress from the logs. It gave no violation in 14 runs
of a week or more with 31 satellites (11 bundled scenarios and 3 generated). It is silent while the root is stopped; the
random seeds have a check of their own for that.

## Mutants

| Fault | `mutants/scenario-*` | Scenario | Violation |
|---|---|---|---|
| A1 | `starts-late` | `timed-commands` | start outside the tolerance |
| A2 | `runs-cancelled-burn` | `timed-commands` | cancelled during an outage, and run before any contact |
| A3 | `repeats-after-rollback` | `lost-disks` | second run |
| A4 | `forgets-accepted-burn` | `lost-disks` | no terminal outcome |
| A4 | `denies-lost-execution` | `lost-disks` | logged as `missed`, but it ran |
| A5 | `keeps-clock-ahead` | `clock-jumps` | no terminal outcome of 4 later commands |
| B1 | `omits-private-bundle` | `hidden-commands` | no root-final bundle |
| B2 | `believes-false-finality` | `hidden-commands` | no root-final outcome |

## Wrong guesses

- **Any rollback tests the hold.** The mutant for A3 survived three versions of `lost-disks`. A satellite that has voted
  since its backup notices the rollback and rejoins, so its commands end as `wrong-incarnation`. The hold matters only if
  nothing left the satellite after the backup. The scenario now has six hours without a downlink around the rollback.
- **Accepting a false proof loses the link.** That mutant survived: a released link is still offered for 48 hours. The
  mutant for B2 removes both defenses. That for A3 likewise removes the hold and the catch-up.
- **`hide` can wrap a production gateway.** The first version did, and so relayed root traffic honestly. Its waits were
  0.79 / 0.75 of a floor that counts the center as absent. It now takes the lead and relays nothing, as `flood` does.

The strategy `hide-fork` signs short receipts, and so exercises the evidence. The private receipts of `hide` claim more than 2^48 entries. A smaller size would become fork evidence and end the attack
after its first command.
With `center-hide`, the other centers wait 6.31 / 8.52 h (p50 / p99) against a floor of 6.30 / 8.51 h.

## What it found

A burn ran after its satellite had signed `cancelled`. The WAN was partitioned, the other satellites were off, and a
rollback of 3 hours erased the cancellation. The next pass was with a gateway that had never heard of it, and one gateway's
briefing completed the catch-up ([the fix](gate-after-start.md)). The observer has no allowance for this case.

## The exact conditions

| `promise` | Reported if |
|---|---|
| `P1` | In a center that does not fork, two receipts name one index, a client's entries are repeated or reordered, or an entry with a receipt is missing, changed, contested or orphaned |
| `P2` | An honest node holds an invalid head or goes back without a restart, or two final heads contradict each other in a block, their history or an anchor |
| `P3` | An entry reads as final after another leaf at its index read as root-final, or after it read as orphaned; an entry of a losing branch disappears |
| `P4` | A proof or receipt does not verify |
| `P5` | A command is accepted before a quorum of powered satellites could have voted over the actual contacts, twice or with witness votes once; a center with a quorum acknowledges nothing for 10 minutes; a satellite that has never transmitted is admitted |
| `command` | A command breaks a rule below |
| `evidence` | Evidence names an honest validator |

| Rule | Broken if a command |
|---|---|
| Once | runs twice, also across wipes and rollbacks; or runs on another satellite, or before its predecessor; or is hazardous, and unlogged or orphaned |
| One per group | runs after another of its group, without its selection, or although its replacement was ready; or is excluded without a decision or a start |
| On time | starts outside its window or tolerance by true time, or ends as `expired` or `missed` inside it |
| Not withdrawn | runs after its target signed a refusal; after a usable pass could have delivered its cancellation, or a registry that refuses it; although every gateway held its cancellation before it was root-final; or, once cancelled, before any contact has followed an outage of over an hour |
| Logged | ran, and one round trip later its bundle or outcome is in no root-final log. If the disk was lost before a usable pass, the log must instead show a gap, a branch, an unproven restart or an unknown effect |
| True | is logged as `executed` and never ran, or is logged as refused and ran |
| Ended | is root-final and due, and has no root-final terminal outcome two round trips after its target's last start. A rejoin and a wrong clock extend that time |

A *usable pass* is two-way, can deliver 32 KiB each way, and joins a satellite to an honest gateway
whose clock is not past the end of the run. A *round trip* is three usable passes over centers with a quorum and no fork, each
followed by a root-final entry of its center. A Byzantine center's log does not count.

The rules allow only this:

| Case | Reason |
|---|---|
| The satellite's own wrong time counts, if it has had no usable pass since its start or for a day, if a gateway is wrong in the same direction, if it and a neighbor have always disagreed with the only gateway, or if the error is below a report's transit time (5 s in simulation) | It has no better source of time |
| The outcomes of a satellite that is ever Byzantine are not judged | It can sign anything |
| A command that the newest registry refuses needs no outcome | A gate signs nothing about a bundle that does not verify |
| A logged `held` needs no terminal outcome until operators answer it | That decision is theirs |

Random runs add these checks:

| Who | Does | Violation |
|---|---|---|
| An auditor | Reads each command's [status](../docs/command-history.md#the-rule) and forecast, with the gateways' answers: at growing intervals, after faults start and end, and at every center just after its run | It shows a run that has not occurred, denies one that has, awaits nothing for a command that runs later, lacks an acknowledged outcome, or has an earlier stage than before. A forecast exists for a command that has run, is cancelled or is voided, or its late case is missed although every pass carries its planned data and nothing fails |
| An auditor | Proves one satellite's history every 29 hours | The file does not verify, lists a run that has not occurred, or is complete and omits one |
| An approver | Tries to approve overdue and orphaned burns, and single steps of campaigns | The client logs the approval |

Each honest validator that lacks a final submission is asked for it. It is a violation if it reports the submission as
absent after its receipt, or answers `EpochClosed`. By the end it must hold the anchored branch of each closed log.

A seed fails on a violation or a panic, after `--timeout-s`, or if a command starts more than 60 s after it could have run, or still waits
on board after a pass that could have delivered its cancellation. It also fails
if within four more days an operation has not taken effect, an honest satellite with power has a key that is not admitted, a dispute that the locks can decide has not ended, an entry of a fork is neither root-final
nor orphaned (unless an [assumption](../docs/guarantees.md#undecided-tails) fails), a gateway still misses an endorser, a command has no
terminal outcome, or none of these precedes an outcome:

| Outcome | Accepted if |
|---|---|
| `cancelled` | The scenario cancels it, or operators do after its target lost a disk |
| `missed`, `expired` | It could not have run, by the rule below |
| `unauthorized` | An honest node has learned that the target is retired |
| `predecessor-failed` | Its predecessor ended without success |
| `held`, `effect-unknown` | The target started from an old disk after the command's issue, or with a wrong time |
| `wrong-incarnation` | The target lost a disk |
| none | The target is Byzantine, or retired and the report says that the command cannot start; or a faulty center refused it, orphaned it or withholds its branch, or its tail is undecidable |

In every scenario, a command *could have run* if all of these held at some time in its window:

- It was accepted, or a pass could have delivered it with its image, after its branch of a fork had reached a gateway. Its predecessor had run, and nobody with authority had cancelled it.
- The target had power, and had a ground pass after any outage that lasted 49 minutes or covered the command's time, or that of one that it [waits with](../docs/gate.md#after-a-start).
- A confirmation followed any start from an old disk, or without a counter.
- The target started with a correct clock, and at least half of the peers that it had heard told the correct time.
  After a wrong start, its clock was corrected, and a gateway and most peers agreed.
