# An earlier image rejects a cancellation whose key was replaced (open)

**Found by** an independent tester (a model), as the remainder of [a key rotation that voided a cancellation](bug-rotation-voids-cancellation.md).

**Symptom.** A satellite on 10e8ad4 or 59c83e23 learns of a key's replacement, then ignores a cancellation with that key, and runs the command.

**Fixed part,** found by a review. A satellite that lacks the new head still takes the cancellation, so gateways send a few before that head. They chose the first 8 in the ledger,
even if those commands had never left the ground. They now send up to 16 of commands on board, hazardous first. After 32 rejections such an image drops all that a peer sends.

**Why the rest has no fix.** That image counts only the keys of its newest registry, and no ground node has an operator's key to sign again. The satellite votes on the rotation and learns it
by crosslink, so the ground cannot keep it away. Nor can the ground recall a rotation that satellites hold when the cancellation is logged. Delaying the others would let a leaked key
postpone its own replacement; governance asks for consent instead, and the status asks for a new cancellation.

**Cost.** Up to 8 more cancellations per pass that the satellite may reject.

**Tests,** in `orbital-command`: `send_cancellation_of_command_on_board_before_the_head_that_replaces_its_key`, and the expected failure
`cancel_command_on_earlier_image_that_knows_the_replacement_of_the_key`, which verifies the bundle as 59c83e23 does.
