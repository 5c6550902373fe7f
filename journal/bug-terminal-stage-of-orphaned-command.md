# A terminal `orphaned` changed to `cancelled`

**Found by** a review. An approved burn lost a fork and was terminal as `orphaned`. An operator cancelled it, and it ended as `cancelled`.

**Cause.** The stage was terminal at the ruling, although the command could still be cancelled, logged again, or made routine by a hazard table.

**Fix.** `orphaned` is terminal after the last start time, or 48 hours after the window if a cancellation was logged by that time. Later cancellations, answers and hazard tables
set no stage. This one rule holds with and without an approval, so the special refusal to cancel an unapproved orphan is gone. An orphaned approval beside an unapproved copy
no longer decides the stage once the target has answered a cancellation.

**Failed attempts.** Refusing the cancellation: any operator can log the two signatures again, and only a cancellation prevents that run. Keeping `orphaned` whatever the target signs:
a ruling before the answer and one after it leave the same entries, so a terminal `cancelled` would change to `orphaned` instead.

**Tests.** `keep_terminal_stage_of_approved_burn_that_is_cancelled_after_it_was_orphaned` was replaced, because it demanded the second attempt. It now checks that no stage differs from an
earlier terminal one, in six orders of events. Also `keep_terminal_stage_of_burn_with_orphaned_approval_that_is_cancelled_afterwards` and
`keep_terminal_stage_of_orphaned_burn_that_a_hazard_table_makes_routine`.

**Cost.** An orphaned burn has `is_terminal` false until its last start time. `--wait` still returns at the ruling, and the checkers still take that report as a denial of its run.
