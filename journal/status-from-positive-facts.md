# The status of a command, from positive facts

## The problem

Four fixes in a row made a status true in one more case, and each was followed by a new lie: a burn that had run read `ready`, a dead burn read
"100% on time", and "may have run" stood beside a forecast. `CommandReport` had 41 fields and seven variants of "may have run". Each interface
combined them itself, and several inferred "has not run" from an entry that was absent. No seed read an explanation or a forecast, because the
simulated clients had no gateway.

## The decision

`CommandReport::derive_status` returns the stage, `may_have_run`, the obstacles and the awaited event. Everything from outside the entries is a
`StatusEvidence` of lower bounds and obstacles, whose default value is the result of a failed read and excludes nothing. A forecast exists only without a
possible run and without an obstacle, so two statements cannot contradict each other.

## What may deny a run

| Option | Result |
|---|---|
| Nothing but the start time | Sound. Every untimed burn loses its forecast when it becomes root-final, and every unapproved one while a center is unread |
| Each gateway vouches for each planned pass, from its pass log | Built first. It covers a gateway with a new disk, but trusts a gateway, which the architecture does not. Replaced before any seed ran against it |
| The target's signed chain head shows that no outcome is missing | Not built. It needs every link below the head, and a gateway can uplink just after the head is signed |
| The plan: no route to the target since the least time that finality takes. Gateways can only withdraw that bound | Chosen. A lie needs both a pass outside the plan and a gateway that hides it |

The cost: once a planned pass has begun, a ready command "may have run" even if that pass failed, and has no forecast until the satellite answers.
Alerts use the forecast that it would have had.

For a burn whose approval or root proof may be at an unread center, the bound is one sweep of the plan from the order's creation. Finality needs two,
which leaves a margin for a silent gateway with another plan.

## What the checker found

The first 64 seeds with the checker found two more lies, and neither was on the list of known bugs.

- A center's clock jumped ten days. Its gateway logged that a cancellation had expired, the ledger's time agreed, and the cancelled burn got its forecast
  back. An expiry claim now sets no stage.
- An outcome was logged while the replacement of its key was pending. It read `executed`, and `uplinked` once the operation was final. The replacement counts from
  its entry, since no root block has a time, so it now counts while it is pending too. The cost is that a satellite's outcomes set no stage from the
  entry of a key's replacement until its first statement under the new key, and that a lookup with an outcome reads the governance entries.

Each old inference is now a mutant. The observer reports the one that takes a missing uplink entry for "has not run", the one that forecasts
a burn with a pending revocation, and a forecast that is an hour too early.

## Wrong guesses, and what stays

- I meant to keep the stage of every voided command. A burn that was never sent does need a new approval, and operators and scripts wait for
  `awaiting-approval`, so that one step back stays. It is no wrong answer: the burn does lack a valid signature, `awaiting-uplink` would claim a finality
  that it no longer has, and `may_have_run` rests on its earlier release, not on the stage.
- "Every gateway needs the image" never held without a WAN, where only one has the order. Asking only that one would be wrong too, since the target takes
  the image from any gateway that holds it. The others are now asked whether they do.
- The entry of `close-epoch` looked like the end of a log, but the operation is pending for hours. Any entry of the next epoch is a sound date.
- An unapproved order still ends at the watermark, not 48 hours after its window. The watermark is a quorum's statement that no earlier approval can commit.
- An eviction from the server's catalog made its center unread for good. No entry names an order that was created later, so it now affects only older commands.
