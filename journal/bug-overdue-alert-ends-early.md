# The alert of an untimed burn ended minutes after its window

**Found by** an independent tester (a model).

**Symptom.** A burn that never reached its target was `overdue` for about ten minutes, and not for a day.

**Cause.** The gateway's expiry entry gives it the stage `window-ended`, which the alerts did not watch.

**Fix.** They watch an approved command in that stage too.

**Test.** `keep_overdue_alert_for_one_day_after_gateway_logs_expiry`. Its first version passed without the fix, because the expiry entry was older than the window's end and so was ignored.

**Cost.** None.
