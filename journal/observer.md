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
