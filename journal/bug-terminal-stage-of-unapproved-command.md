# A terminal `withdrawn` changed to `cancelled`

**Found by** the history check's case `partitions`, which an independent tester (a model) wrote.

**Cause.** A command without an approval became terminal at its last start time, as if nothing more could be logged about it. Three things can:

| Later entry | Effect | Fix |
|---|---|---|
| The target answers its cancellation, also if it never had the command | `withdrawn` became `cancelled` | `withdrawn` is terminal when that answer is overdue, 48 hours after the window |
| A cancellation between the last start time and the window's end | `window-ended` became `withdrawn`, and then `cancelled` | A cancellation or answer that is logged after the end sets no stage, by the ledger's time |
| An approval at a center that did not answer | `--wait` ended for a burn that may have run | With an unread center it is terminal only after those 48 hours, and `--wait` continues |

**Rejected.** Keeping `withdrawn` whatever the target signs is simpler, but programs wait for `cancelled`. Ignoring every answer after the last start time leaves a race
between the read and the clock for each cancelled command.

**Cost.** A withdrawn command stays in lists of open commands until its target answers. A command that was orphaned before its approval can still change to `cancelled`; both mean that it did not run.

**Tests.** `prospects::keep_withdrawn_burn_open_until_its_cancellation_is_answered_or_overdue`, `keep_terminal_stage_of_unapproved_burn_that_is_cancelled_afterwards` and
`keep_unapproved_burn_open_while_unread_center_may_have_its_approval` in `orbital-history`.

**Open.** Two terminal stages of an unapproved command still change. A review suspected both, and expected-failure tests in `prospects` confirm them on constructed logs.
The new stage is terminal too, and still says that the command did not run. No fix was attempted.

| Change | Trigger and cause | Test |
|---|---|---|
| `orphaned` to `cancelled` | The target answers a cancellation before the last start time, and an outcome takes precedence over the entry's status | `keep_terminal_stage_of_orphaned_unapproved_burn_whose_cancellation_is_answered` |
| `withdrawn` to `window-ended` | The canceller's key is replaced, and the newest registry judges an unanswered cancellation even after the window | `keep_terminal_stage_of_withdrawn_burn_after_key_rotation_of_its_canceller` |
