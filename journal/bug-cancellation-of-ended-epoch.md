# A cancellation was void once its epoch had ended

**Found by** an independent tester (a model), in three forms. After a planned `replace-validators`, or a `close-epoch` for a destroyed center, a burn ran hours after its
cancellation had become root-final. A root-final routine command of the closed epoch was never sent.

**Cause.** A cancellation travels with a receipt, which stopped verifying with its epoch, while its burn's root-final proof stayed valid. Gateways and carriers dropped the
cancellation and kept the burn, and targets rejected it. A root-final bundle of the same command was ignored as a duplicate, or was not sent again in that pass.

**Fix.** `CommandBundle::verify` takes a cancellation's receipt from any epoch: it can only stop a command, and its authority is that of its signers. A courier replaces a
receipt by a root-final proof, or an ended epoch's receipt by an active one's, and then sends the bundle again in the open sessions.

**Rejected.** Accepting every receipt up to the closing size: a size proves no prefix, so retired keys could release commands. Accepting only epochs that closed as planned: it
misses forks and `close-epoch`.

**Cost.** An orphaned cancellation takes effect. No format changes. A satellite on an earlier image still rejects the receipt, and needs the root-final bundle.

**Tests.** `cancellation::apply_cancellation_with_receipt_of_ended_epoch`, `cancellation_delivery::deliver_cancellation_after_end_of_its_epoch` and
`replace_receipt_with_root_proof_and_send_bundle_again_in_same_pass` in `orbital-command`.
