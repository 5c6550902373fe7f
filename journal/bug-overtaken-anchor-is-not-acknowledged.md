# A fork's only certificate was sent without an acknowledgement

**Found by** a review, as a limit of [an earlier fix](bug-satellite-drops-forked-anchor.md), and reproduced in tests. It was not shown on real processes.

**Symptom.** One satellite holds the only anchor of a fork's other branch. No evidence appears if the two gateways to which it sends the certificate reach no validator, if the pass ends first, or if the satellite loses power in the pass that brought the anchor.

**Cause.** The satellite dropped a certificate when it had queued it for the second gateway, and stored a new one only at the end of a pass.

**Fix.** A validator answers a certificate that is a prefix of the root's anchor on its own branch. A gateway passes that on once a quorum has answered, since a fork has at least three faulty validators. The satellite repeats the certificate in each pass
until two gateways have done so, or the log is closed. So a certificate of another branch is repeated until its evidence is final. It also stores an anchor that arrives outside a block before it sends anything further; a block that it votes for is stored with the vote.

The two new messages need format 5. Before that, a certificate is sent twice as before.

**Rejected, by reading.** A gateway could acknowledge from its own pool, but after a restart it would not know the old anchors, and satellites would repeat them for ever.

**Still open.** A satellite keeps 8 certificates per center. A mirror that is killed loses the receipts of its last 4 s. It has reported none of them to anyone, and storing each would cost a sync per chunk, so I left that.

**Cost.** About 50 bytes per certificate on the uplink, and a small write when a pending anchor arrives. While a center has no quorum, each pass repeats up to 8 of its certificates. A pass of `short` has 168 kB at p99, as before.

**Tests.** `report_anchor_of_other_branch_although_the_first_gateways_reach_no_validator`, `report_anchor_after_its_only_holder_has_lost_power_in_the_pass_that_brought_it` and `stop_repeating_an_overtaken_anchor_of_the_final_branch`
in `orbital-byzantine`; `confirm_only_an_anchor_that_the_root_has_covered_on_the_local_branch` in `orbital-finality`.
