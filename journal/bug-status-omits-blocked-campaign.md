# `command status` read 100% for a command whose campaign could not be approved

**Found by** an independent tester (a model).

**Cause.** Only the campaign's status and the server looked at the campaign's other commands.

**Fix.** For an unapproved command of a campaign, `command status` reads the entries since its issue, and applies the server's rule.

**Cost.** That read.

**Test.** `forecast_no_command_of_campaign_that_cannot_be_approved`.
