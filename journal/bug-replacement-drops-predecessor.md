# A replacement dropped the predecessor or the stage of its burn

**Found by** an independent tester (a model), and in a review. The replacement of a campaign's burn ran before the heater was on, and that of a later stage's command would have skipped the stage.

**Cause.** A replacement was drafted as a new order with a link, and an order with a link can have no prerequisites.

**Fix.** The command line, Python and `Client::join_group` copy the predecessor unless another is given. Issue and approval refuse a member without a predecessor whose rival has one, and any member of a staged command.
Issue also refuses two members that can never be ready in time: one that ends before its predecessor starts, and one whose window opens too far ahead for the gate to take it.

**Cost.** To drop a predecessor, or to change a staged command, operators cancel it and issue another.

**Test.** `refuse_member_that_omits_stage_or_predecessor` in `orbital-history`, and `run_one_command_of_each_group_and_prove_which` in `tests/client_cli`.
