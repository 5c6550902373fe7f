# A satellite withheld votes from a gateway that had just restarted

**Found by** [an independent tester (a model)](endorsement-test.md#waits): after an outage of one center of two, 15 of 68 burns were up to 240 s later than in two phases.

**Wrong guess.** Endorsements or the order of messages after a view change. A trace of the votes in both modes differed in one commit vote, 2 hours before the proof.

**Cause.** The gateway started during a pass, sent its summary, and then caught up over the WAN. It sent the satellite only the blocks that were new there, so the satellite believed that it had
those and lacked their ancestors. A node sends votes and certificates only for blocks that its peer has, and no block below one that it has.

**Fix.** A peer that sends a block has its ancestors.

**Test.** `send_votes_for_the_ancestors_of_a_block_that_the_peer_has_sent` in `orbital-root`.
