# A satellite dropped the only anchor of a fork's first branch

**Found by** an independent tester (a model), on real processes.

**Symptom.** A center forked through restored disks. Its first branch's anchor had reached one satellite, whose next pass came after the second branch was final. No evidence appeared.

**Cause.** A final head discarded every anchor below its size, whether pending or in an abandoned block. A satellite cannot compare such an anchor with the final tree, and nobody else was asked.

**Fix.** A satellite keeps the certificate of each such anchor that has no successor and is not the final one. It sends it to two gateways, or without a WAN to its center's, which pass it to the validators.

**Restarts.** The first fix kept the certificates in memory, like pending anchors, so a restart lost them. Storing only the overtaken ones would not have helped: the anchor spends hours as a pending item, and minutes as an overtaken one. The record `anchors` therefore also holds the last certificate of each pending branch, 8 per center. It is written after each pass that changes it, and is a file of its own, which the fallback image ignores. After a start, the satellite sends those certificates at once, and again when a head overtakes them.

**Limit.** The certificates are not acknowledged. One is lost if neither gateway gets it to a validator, or if the satellite loses power in the pass that brought it.

**Failed attempt.** The first fix returned only pending anchors. Its test passed, but the tester's case on real processes still failed. I suspected the path to the validators. A trace showed that the anchor was never in the satellite's pool: anchors that arrive in a block do not enter it. With the anchors of blocks included, the validators report the fork in that case.

**Cost.** A new pass message, after all other traffic, with about one certificate per log for each head that overtakes the satellite's anchors. Its bytes were not measured.

**Test.** `report_anchor_of_other_branch_that_only_a_satellite_without_contact_has_held` and `report_anchor_of_other_branch_after_restarts_of_its_only_holder` in `orbital-byzantine`, and the module `overtaken_anchors` of `orbital-root`'s tests.
