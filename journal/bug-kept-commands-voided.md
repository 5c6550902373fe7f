# `--keep-commands` voided burns

**Found by** an independent tester (a model). One burn was by an operator who was registered during the wait. Another was logged at a center that had been retired without a WAN. A silent center also caused only a warning, without any option.

**Cause.** The wait kept the states from its start. The scan read only the indexes of orders, which a lost log lacks, and took an unread log as empty.

**Fix.** Each round of the wait predicts again, on the head and after the pending operations, and the last scan follows the checks. The indexes also list [outcomes with copies](bug-index-omits-copies.md). The retirement lists the commands that have none. An unread log needs an option if the operation can void commands.

**Considered.** No time bounds the lost commands, since a window can open arbitrarily late.

**Cost.** Without an option, a dead center delays such an operation until its mirrors answer.

**Test.** `keep_burn_of_an_operator_who_is_registered_during_the_wait`, `list_the_commands_of_a_center_that_is_retired_without_wan` and `need_consent_to_void_the_commands_of_an_unread_log` in `tests/client_cli/governance_waits.rs`.
