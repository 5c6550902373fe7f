# A burn that had run read "It needs an approval"

**Found by** an independent tester (a model). In a fleet without a WAN, a burn was issued at one center, and approved and uplinked at another, which then stopped.

**Cause.** An unread center counted as a place for an uplink, but not for an approval.

**Fix.** A due command without an approval may have run while a center is unread, if the fleet has no WAN or an uplink is logged. In every fleet the text says that the unread center may have
its approval, and the stage [is not terminal](bug-terminal-stage-of-unapproved-command.md).

**Rejected.** The same rule with a WAN. A mirror then answers for a stopped center and holds its root-final approvals, and every new burn would read "may have run" for the days of an outage.
If neither the center nor a mirror answers, `is_run_unknown` can therefore still be false, and only the text warns.

**Cost.** Without a WAN, an unapproved burn that is due awaits `outcome` and has no forecast while a center is unread. It can still be approved.

**Test.** `prospects::count_possible_run_of_burn_whose_approval_may_be_at_unread_center` in `orbital-history`.

**Open.** With a WAN, a burn that was approved and executed reads `awaiting-approval` with `is_run_unknown: false` if only the unread center has logged its approval, uplink and outcome.
A review suspected it. The expected-failure test `prospects::count_possible_run_of_burn_approved_at_unread_center_with_wan` confirms it on constructed logs; it was not run on a cluster.
A report does not say whether a mirror has answered for an unread center, which a fix needs. None was attempted beyond the rejected rule.
