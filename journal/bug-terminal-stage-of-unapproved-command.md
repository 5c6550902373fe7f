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

**Cost.** A withdrawn command stays in lists of open commands until its target answers.

**Tests.** `prospects::keep_withdrawn_burn_open_until_its_cancellation_is_answered_or_overdue`, `keep_terminal_stage_of_unapproved_burn_that_is_cancelled_afterwards` and
`keep_unapproved_burn_open_while_unread_center_may_have_its_approval` in `orbital-history`.

**Four more changes.** A review found the first two, and an independent tester (a model) the others.

| Change | Cause | Fix | Test |
|---|---|---|---|
| `orphaned` to `cancelled` | The target answered a cancellation | `orphaned` is not terminal while an answer can come | `keep_terminal_stage_of_orphaned_unapproved_burn_whose_cancellation_is_answered` |
| `withdrawn` to `window-ended` | The newest registry judged the cancellation, even after the window | After the last start time, a voided cancellation counts | `keep_terminal_stage_of_withdrawn_burn_after_key_rotation_of_its_canceller`, `keep_terminal_stage_of_unapproved_burn_after_revocation_or_new_hazard_table` |
| `window-ended` to `outcome-unknown` or `expired` | A later hazard table made the command routine | A table that was logged after the last start time does not judge it | The last one, and `keep_terminal_stage_of_unapproved_burn_that_a_later_hazard_table_releases` |
| A half-signed request's `window-ended` to `withdrawn` | Its command's outcome arrived after the window | An outcome that is logged after the window sets no stage | `keep_terminal_stage_of_unapproved_request_whose_command_ends_later` |

The first test was replaced. It demanded that `orphaned` stays. But a ruling before the answer and one after it leave the same entries, so `cancelled` would then have changed to `orphaned`.
The new test checks both orders.

Two further changes have their own entries: [an orphaned burn](bug-terminal-stage-of-orphaned-command.md), and [a pending hazard table](bug-terminal-stage-under-pending-hazard-table.md).
