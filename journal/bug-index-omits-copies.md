# A burn on board whose entry was lost had no conflicts, and was voided in silence

**Found by** an independent tester (a model). After a center was rebuilt from an older backup, an overlapping burn was approved without consent, and `--keep-commands` listed nothing.

**Cause.** The indexes of open and of overlapping orders held only command entries. The satellite's copy in its outcome was the only one left.

**Fix.** Both also list an outcome that is not terminal, if its log lacks the order. Their keys include the command, since one entry holds many copies. Clients take the copies of such an entry.

**Considered.** Reading all entries after a loss needs no index, but costs each approval the whole history, for good.

**Cost.** Every validator rebuilds its index once. Other centers index each command while it is on board. A command is still unknown between its uplink and its first outcome.

**Test.** `list_outcome_with_copy_of_an_order_that_the_log_lacks` in `crates/ground/finality`, and `list_the_commands_of_a_center_that_is_retired_without_wan` in `tests/client_cli/governance_waits.rs`.
