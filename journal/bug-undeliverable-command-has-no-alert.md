# Two commands that could not start had no alert

**Found by** an independent tester (a model), on real processes.

**Symptom.** No `at-risk` alert named an accepted load whose image no gateway had. That of a burn for a dead satellite vanished as its forecast fell.

**Cause.** Both have no forecast. The alerts exempted every accepted command without one. The bad forecast of an uplinked command is withheld, since it may be on board, and the alerts then waited for its last 12 hours.

**Fix.** The alerts use the reason for which there is no forecast.

A second tester found the same for a command that a pending rejoin voids. Each stall but a limit of capacity now raises the alert.

**Not changed.** The status of the burn says that its satellite has not answered, and not that it is down.

**Cost.** A command that was sent in its last possible pass has the alert until its acceptance is logged.

**Test.** `raise_alert_for_undeliverable_command_without_forecast`.
