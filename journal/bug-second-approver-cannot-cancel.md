# The approver of a second copy could not cancel

**Found by** an independent tester (a model). Two people approved one burn at the same time. The one whose copy was logged second was told that it had not signed, and the burn ran.

**Cause.** The client, the courier and the gate each judged a cancellation against one copy.

**Fix.** Each judges it against every copy that it holds. A courier that withholds the command still sends a copy that gives the cancellation its authority, once the target has the
cancellation or another copy, and never sends a copy that does not.

**Cost.** The second copy must be root-final and on board, so such a cancellation can take as long as the approval did. A satellite on an earlier image judges only the first copy,
so the client asks for a second person unless an outcome of the command shows software version 4 or later.

**Tests.** `cancellation_delivery::send_cancellation_of_second_approver_with_only_the_copy_that_it_signed`, and `cancellation::cancel_burn_for_signer_of_its_second_copy` in `orbital-byzantine`;
`outcomes::let_signer_of_second_copy_cancel_alone_only_on_software_that_agrees` in `orbital-history`.
