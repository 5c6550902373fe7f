# An orphaned cancellation read as void

**Found by** an independent tester (a model). A burn read as on its way, with a forecast, and then ended `cancelled`.

**Cause.** The gate [applies a cancellation of an ended epoch](bug-cancellation-of-ended-epoch.md), but reports still gave an orphaned one no authority, and ignored a
contested one. The lookup of one command did not read losing branches at all once it had found the order.

**Fix.** Such a cancellation has authority, and is an obstacle of its own: the command has no forecast, raises `cancellation-at-risk`, and says "Cancel it again".
It does not count as under way, because no gateway may have received it. A lookup reads the branches of each forked log that was current when the command was issued, or later.

**Cost.** Those reads, for a command without a terminal outcome. An unapproved command with an orphaned cancellation is `withdrawn`.

**Tests.** `prospects::expect_no_start_of_burn_whose_cancellation_is_contested_or_orphaned` in `orbital-history`. [The lookup](bug-lookup-skips-losing-branch.md) and the console have their own.
