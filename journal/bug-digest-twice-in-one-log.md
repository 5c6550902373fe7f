# A durable submitter logged an entry twice in one log

**Found by** the promise check, whose rule was then loosened for it.

**Symptom.** After a power loss, the digests that had been in flight were twice in their center's log.

**Cause.** The submitter left its center, and returned before the other one had logged anything. It had forgotten its earlier submissions, which had committed.

**Fix.** The route remembers what was in flight at each center that it has left. Before it sends those entries there again, it does what a restart does:
it logs one operator action, after which they cannot commit any more, and looks them up. The rule is restored, and now also forbids two copies in one log after a change of center.

**Cost.** One `outbox-recovered` action per such return.

**Test.** `log_submission_in_flight_once_after_return_from_center_that_logged_nothing`.

**A second form**, found by a review. The disk held only the newest attempt, so a crash between the two changes of center still repeated a submission. The outbox now stores one attempt per center,
and the route none (`log_submission_in_flight_once_after_restart_between_two_changes_of_center`). [An upgrade](bug-upgrade-repeats-submission.md) was a third.
