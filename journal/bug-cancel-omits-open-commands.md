# `cancel` printed `cancelled`, and another burn fired

**Found by** an independent tester (a model). The cancellation of a replacement that was not on board left the old burn. That of a campaign's identifier cancelled only its last command.

**Cause.** `cancel` reported on one command, and warned only in the case in which nothing fires.

**Fix.** Every cancellation names the members of its group that can still run, in each interface's text and in `open_commands`. With a campaign's identifier it also names `campaign cancel`, and `--wait` fails while another command of it can run.

**Rejected.** Refusing that identifier before anything is logged: whichever was meant, the last command must be stopped.

**Cost.** A script that waits for the cancellation of only a campaign's last command needs `--single`.

**Test.** `name_members_that_can_run_after_a_cancellation` in `orbital-history`, and `name_open_commands_when_a_campaign_identifier_cancels_only_one` in `tests/client_cli`.
