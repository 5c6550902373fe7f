# The console hid which burn would run, and advised running a command twice

**Found by** independent testers (models). A burn whose replacement could not arrive read "being replaced", and fired. A selection showed only an identifier, and its own deadline, days after the burn's.
The alert of a closed epoch said to issue orphaned commands again, although those on board still run.

**Cause.** The console showed no warning of a status, and nothing took a decision's deadline from its group.

**Fix.** The explanation has `is_decision_late` and `decision_deadline_ms`, for every interface. The old burn reads "will run" and raises `cancellation-at-risk`. The dialog and the review show the warnings, the deadline and the selected
command, whose order the browser verifies against its identifier. The alert says to cancel first.

**Still open.** The terminal of `orbital console` shows a selection's command only by identifier. The epoch's alert lasts a day, also after `relog`.

**Cost.** None.

**Test.** `test_show_deadline_and_burn_of_selection_and_that_default_will_run`.
