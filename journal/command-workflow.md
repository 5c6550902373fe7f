# One command workflow

## The problem

Four places decided whether an approval was allowed: the CLI, the API, the Rust client and the console. Only the CLI refused an orphaned or
overdue burn. The seeds saw none of it, because simulated operators built their own signed entries.

Reading the four side by side showed more of the kind. Python logged a cancellation without authority where the CLI logged a request. `POST /commands`
and `POST /entries` took a doubly signed copy without any check. A held burn could be confirmed although its cancellation was logged.

## Where the rules live

| Option | Verdict |
|---|---|
| In validators, as an admission rule | A center cannot see another center's cancellation, and a clock would decide consensus |
| In the server alone | The CLI and Rust talk to validators directly |
| Pure functions of a report, in `orbital-history` | Chosen. They compare the keys that the report has verified, so a page of 1,000 commands costs no further signature check |

Python and the console take the server's answer. Python still verifies that a request which the server tells it to approve is the order that it would have signed.

`approve_command` has no time parameter. The first attempt used the time of the center's newest entry. The new check in the seeds failed on 3 of
the first 40: at an idle center, the newest entry is the burn itself. The session now has the profile's clock, and without one also asks the gateway.

A request without authority does not block an approval, or any operator would have a veto. It is shown instead.

A check can fail because of its own submission: the repeat of an approval finds the command approved. The server therefore looks for the submission before it refuses.

## Status

The forecast's trials start at the present and assume that nothing has happened on board. After the start time that is false, and the result was
"expected to miss" for a burn that had fired. The same error reached its successors, and a command that was sent in a one-way pass. Rewording the warning
would have left wrong times beside it, so such a forecast is withheld, and an overdue predecessor counts as run. One function turns the report, the root state
and the forecast into the explanation.

## Keeping commands through a key rotation

| Option | Verdict |
|---|---|
| The new key countersigns | Gates and couriers keep the first bundle of a command and ignore later ones. Satellites in flight would still refuse the burn |
| The registry keeps the old key for a period | A new registry encoding, which the fallback image cannot read |
| The new key becomes a second principal | One person could then be both operator and approver |
| Cancel and issue again | The burn leaves the satellite for hours, and both people must sign |
| `submit` waits for the commands to end | Chosen. It needs no encoding and no state |

The list of voided commands does not interpret actions. It runs the gate's authorization under the states before and after. That found a case
nobody had asked about: a new hazard table can make an unapproved burn routine, which releases it.

## The simulator

Operators call the client first. If it signs nothing, they log the order as a plain entry, so that the gate still meets late approvals and cancellations,
and both modes of a scenario log the same orders.

Wrong guesses: the first history audit was due near the end of the run, but most seeds finish after a quarter of it, so none ran. Counting the audits in
the log showed that. The first history check then failed on executed cancellations, which never reach the flight software.

In about 150 seeds, 6,348 orders went through the client's calls and 217 were plain entries. The auditor read 7,603 reports and 157 history proofs, 66 of
them complete. Only 13 attempts met an orphaned burn. A scripted fork did not catch the mutant that replays one: its log is closed until the validators are
replaced, and the lookup then no longer finds the burn. A seed did.
