# A restarted endorser abstained for two sweeps

**Found by** an independent tester (a model), as a lead. It showed in the first run of 24 satellites on real processes.

**Symptom.** After an outage of their center, five of seven validators logged `abstaining until it is final` for one log. Its burns took two sweeps although every center was up.

**Cause.** A validator adopted a peer's checkpoints only if the peer's ranges started exactly where its own chain ended. But chains differ: a validator that has missed anchors continues with one range over them,
or from a later final head. An abstaining validator then reported the checkpoint without ranges, so that the next one abstained too.

**Fix.** The validator rebuilds the links between all reported checkpoints from the subtrees of their ranges. Only the end of a chain starts no reported range, and it asks the gateway for that with the existing `ChainEnd`.
Its record changes once all checkpoints lie on one chain, so it still abstains from a fork. A gateway now answers each validator's `ChainEnd`, where it had answered one per center and end, and continues from the final head if that is further.

| Rejected, by reading | Why |
|---|---|
| Skip the peers' checkpoints, and continue with one range to the newest | A validator with an old record could not link a checkpoint that it has signed, which a ruling needs |
| Send every anchor singly, so that all chains are equal | An outage leaves hundreds, and the rate limit allows 16 |

**A safety bug in the first version,** found by an independent tester (a model) by reading: a checkpoint that came without ranges was ignored if a larger one had them. It can be of another branch, so a validator with an old record could sign both.
Every reported checkpoint must now lie on the chain. `abstain_while_peers_report_two_branches` failed with that case added.

**Still open.** The reported ranges are verified only together, so one faulty peer can still make a restarted validator abstain, as before.

**Cost.** One more round trip per distinct end of a chain, and up to seven repetitions of a request instead of one. No message has changed. A validator of 9ba1fb51 still reports no ranges where they do not fit.

**Tests.** `resume_after_an_outage_although_a_peer_has_continued_from_a_newer_head`, `adopt_the_checkpoints_of_peers_that_have_skipped_different_anchors` and `abstain_while_peers_report_two_branches` in `orbital-finality`.
The gateway's part has no test of its own.
