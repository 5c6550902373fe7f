# The approver of a second copy could not cancel

**Found by** an independent tester (a model). Two people approved one burn at the same time. The one whose copy was logged second was told that it had not signed, and the burn ran.

**Cause.** The client, the courier and the gate each judged a cancellation against one copy.

**Fix.** Each judges it against every copy that it holds. A courier that withholds the command still sends a copy that gives the cancellation its authority, once the target has the
cancellation or another copy, and never sends a copy that does not.

**Cost.** The second copy must be root-final and on board, so such a cancellation can take as long as the approval did. A satellite on an earlier image judges only the first copy,
so the client asks for a second person if the target's statements show a software version below 4.

**Second find.** An independent tester (a model) was still refused, because the client took the version only from the command's own outcomes, and a burn that awaits the root has none.
A report now takes it from any statement of the target. A lookup reads those for up to 5 s, only for a command with two authorized copies and no outcome. Without any statement it assumes current software.

**Tests.** `outcomes::take_software_version_from_chain_head_while_burn_has_no_outcome` in `orbital-history`; `cancellation_delivery::send_cancellation_of_second_approver_with_only_the_copy_that_it_signed`, and `cancellation::cancel_burn_for_signer_of_its_second_copy` in `orbital-byzantine`;
`outcomes::let_signer_of_second_copy_cancel_alone_only_on_software_that_agrees` in `orbital-history`.
