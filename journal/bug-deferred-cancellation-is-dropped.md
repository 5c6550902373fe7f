# A node that lacked the newest head dropped cancellations

**Found by** an independent tester (a model), in two forms. A gateway on an empty disk, without a WAN, never uplinked a cancellation. And a satellite whose head preceded a change of
validators applied 16 of the 24 cancellations of one pass. The burns ran.

**Cause.** Both nodes deferred what they could not verify yet. The gateway's queue overflowed with seven validators' copies, dropped the oldest, which were the cancellations, and nobody asked
for them again. The satellite counted each deferred bundle as a failure of the gateway, and after 32 dropped the rest of the pass.

**Fix.** The queue drops commands first, and after a dropped cancellation takes none from that source. A gateway that has dropped anything asks again when its registry changes. Bundles beyond
the limit of failures are deferred unverified, and a new registry resets the counts. For earlier images, only about 16 cancellations precede the root's head in a pass.

**Cost.** Further cancellations of a pass can wait for 16 KiB of root traffic.

**Tests.** `cancellation_delivery::keep_deferred_cancellation_and_request_the_commands_that_were_dropped`, `apply_every_cancellation_that_precedes_the_head_with_its_signer`, and
`earlier_images::send_fewer_cancellations_before_the_root_head_than_a_peer_may_reject`.
