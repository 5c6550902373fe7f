# The console misstated what would become of commands

**Found by** an independent tester (a model), in Chromium.

| Case | It showed | Cause | Fix |
|---|---|---|---|
| A burn ran before its downlink | A forecast, and "may have run: 0" | The counter listed four stages | Lists filter by `condition`, with the [one rule](bug-run-reads-as-waiting.md) |
| A confirmation was cancelled | "Your signature cancels", and a second signer still released the burn | The client refused only the cancellation of a cancellation, and the gate that of any control order | The client refuses both |
| A center stopped before its anchor | 100% on time, and no alert | The forecast assumed the anchor | An unread center without a quorum is awaited unless a block holds the entry, and Fleet names it |
| One command of a campaign was cancelled | Only that command | Reports knew nothing of other commands | The box names successors and the campaign, whose other commands read "cannot be approved" |
| Esc during "Logging…" | Nothing of the failure | The error belonged to the closed dialog | It moves to the top of the page |
| A revocation, a passed time, a cancellation under way or requested | 100% on time, or a need for approval | As in the first case | The same rule, an alert for requests, and separate counts in campaigns |

The state of a campaign only informs, and refuses no signature: anyone can log a second campaign that shares commands with a genuine one and cancel it.

**Cost.** The counter forecasts up to 256 due commands, through the server's cache. A page with unapproved campaigns walks those campaigns once. `command status`
of a single command does not read the rest of its campaign; `campaign status` does.

**Tests.** `python/tests/console/test_prospects.py`, `test_confirm_held_burn_with_two_signers`, and `prospects::refuse_cancellation_of_confirmation` in `orbital-history`.
