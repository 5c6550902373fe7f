# The console hid which burn would run, and advised running a command twice

**Found by** independent testers (models). A burn whose replacement could not arrive read "being replaced", and fired. A selection showed only an identifier, and its own deadline, days after the burn's.
The alert of a closed epoch said to issue orphaned commands again, although those on board still run.

**Cause.** The console showed no warning of a status, and nothing took a decision's deadline from its group.

**Fix.** The explanation has `is_decision_late` and `decision_deadline_ms`, for every interface. The old burn reads "will run" and raises `cancellation-at-risk`. The dialog and the review show the warnings, the deadline and the selected
command, whose order the browser verifies against its identifier. The alert says to cancel first.

The terminal of `orbital console` reads the selected command and the deadline from the ledgers itself. A `relog` without omissions ends the epoch's alert by logging a fixed text as an attachment, which the server finds by its digest.
The markers of the copies do not serve: there is none if nothing was copied, and finding them takes a lookup per submission.

**Cost.** One entry per `relog`, and one lookup per center and overview while the alert shows. In format 3, or after a `relog` without the operator role, the alert lasts a day.

**Test.** `test_show_deadline_and_burn_of_selection_and_that_default_will_run`, `test_prove_and_explain_burn_of_closed_epoch_and_name_each_next_step`.
