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
which leaves a margin for a silent gateway with another plan. Witness votes take one sweep, so they first had no bound, and once they were the default, every new burn "may have run"
while a center was down. A whole sweep would be true under the plan, but one unplanned pass could break it. Their bound is half a quorum, which keeps the factor of two: with 31 satellites, a lie needs
unplanned passes of 11. The forecast beside it assumed one sweep, since a gateway notices an absent endorser only at its next anchor. The client now counts the endorsers that it could not read.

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

## The resulting rules

A terminal stage stays, whatever is logged later; only an outcome that shows a run replaces it. A stage without an outcome therefore becomes terminal only when no
earlier entry can still change it:

- The watermark of every open log has passed the last start time, which takes up to 30 s. An entry has the time of its
  block's proposal and can commit later, so until then an approval can still replace `window-ended`.
- No hazard table that was logged by then, and that makes the command routine, is pending, even if its entry is orphaned. If no gateway has it, submit it again.

Among several outcomes, `executed` or `forwarded` comes first, then
`failed`, then a refusal, then `effect-unknown` and `wrong-incarnation`, and last the newer of `accepted` and `held`.
Newer means signed later: within a boot by sequence number, and across boots by the signed time, with a boot that never held the command first.

Earlier registries are rebuilt by replaying the logged governance operations from genesis until the result has the hash
of the root head's registry. A client caches the result in `client-operations`. A command that its target admitted is judged under the registry closest to its logging that
authorizes it, since a satellite learns of a change hours later. A signer whose key had been removed by then is marked.

A command is *released* once it has had its signatures and the finality of its class. Its earliest start is the latest of these bounds,
and it has none once its target has signed its cancellation.

| It cannot start before | That bound applies |
|---|---|
| Its first start time | Except to a recovery command |
| The planned passes have reached a quorum of satellites, counted from its issue | To a hazardous command that only an unread center can have released. Finality takes twice that, except with witness votes, which have no such bound |
| The first planned route to its target, after the least time that its finality takes | While no uplink or outcome is logged, every log is read and whole, and every gateway answers and shows no contact with unlogged uplinks |
| Its predecessor may have run | If the predecessor's report can be read |
| The planned contacts since its last two-way pass can carry the rest of its image | While every gateway answers |

A log is not whole if it was closed without its closing entry, by `close-epoch` or a fork, and the order is older than the next epoch's first entry.

The end of a closed log that has no successor is undated, and counts from 48 hours after the entry of its operation.
