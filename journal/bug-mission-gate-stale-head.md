# The mission gate acted on its saved root head

**Found by** an independent tester (a model). A gate that restarted during an outage signed its telecommands for an incarnation that had ended, so they
ended as `wrong-incarnation`. A gate with a new profile never started at a center that governance had added.

**Cause.** The gate fixed each order on arrival, and looked up its center, under the head that its profile had last saved.

**Fix.** An order that was never submitted takes its incarnation and dictionary from a fresh head just before its first submission. A submission waits for the
sync of its predecessor's removal, so after a crash only the oldest queued command can have been submitted, and only that one keeps its order. Saving the head
more often was not enough, since a satellite can rejoin while the gate is down. An unknown center causes a refresh before the error.

**Cost.** One more round trip per telecommand, and one more sync for a telecommand that was queued behind another. No format changes.

**Tests.** `sign_telecommand_of_outage_for_incarnation_that_saved_head_lacks` and `start_at_center_that_saved_head_lacks` on real processes.
