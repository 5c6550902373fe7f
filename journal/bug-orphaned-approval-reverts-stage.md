# An orphaned approval returned a burn to `awaiting-approval`

**Found by** fork seed 100002564, which has since drawn differently. The check first excused the earlier stage, and a second reader (a model) found that.

**Cause.** A report disregards an orphaned copy that no gateway can have sent, if another copy exists (`remove_unsent_orphans`). When a fork orphaned only the approval, the
unapproved copy set the stage. The burn has not run and does need a new approval, but [a stage must not go back](../docs/command-history.md). Nothing said that it had been approved, and its alert ended.

**Fix.** It keeps `awaiting-root`, as a voided command does, with the obstacle `approval-orphaned`. It awaits an approval and is `at-risk` at once. Unlike a voided one it cannot have run,
so it ends as `window-ended`, also after a cancellation.

**Rejected.** The stage `orphaned`. It tells operators to issue a new command, while the order stands and can still be approved.

**Tests.** `keep_stage_of_command_whose_approval_is_orphaned` in `orbital-history`, and `raise_alert_for_distant_burn_whose_approval_is_orphaned`.
