# Connection resets were reported as an outdated center

**Found by** an independent tester (a model), by reading. It is a regression of [an earlier fix](bug-client-before-center.md).

**Symptom.** After 15 connections in a row were closed during a submission, it failed for good with "upgrade the center", at a current center.

**Cause.** The only evidence was that a status request got an answer and the submission did not, as with any fault that hits long or large exchanges.

**Fix.** The client now also sends a small request that 10e8ad4 cannot decode. Any answer ends the suspicion. It gives up only after eight connections in a row have answered two status requests and closed at that one.

**Tests.** `log_submission_at_current_center_after_many_closed_connections`; `tell_current_client_to_upgrade_released_center` is unchanged.

**Cost.** Three requests after every seventh closed connection.
