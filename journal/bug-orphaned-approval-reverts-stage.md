# An orphaned approval returns a burn to `awaiting-approval` (open)

**Found by** fork seed 100002564, which has since drawn differently. The check first excused the earlier stage, and a second reader (a model) found that.

**Cause.** A report disregards an orphaned copy that no gateway can have sent, if another copy exists (`remove_unsent_orphans`). When a fork orphans only the approval, the
unapproved copy remains and sets the stage. The burn has not run and does need a new approval, but [a stage must not go back](../docs/command-history.md).

**Not built.** Keeping the stage, as for a voided command. That needs an obstacle of its own in every interface: without one the burn would read `awaiting-root`, and nobody would approve it again.

**Test.** `keep_stage_of_command_whose_approval_is_orphaned` in `orbital-history` expects the earlier stage.
