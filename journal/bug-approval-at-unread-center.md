# A burn that had run read "It needs an approval"

**Found by** an independent tester (a model). In a fleet without a WAN, a burn was issued at one center, and approved and uplinked at another, which then stopped.

**Cause.** An unread center counted as a place for an uplink, but not for an approval.

**Fix.** A due command without an approval may have run while a center is unread. The text says so, and the stage [is not terminal](bug-terminal-stage-of-unapproved-command.md).

**Failed attempt.** The first rule exempted fleets with a WAN unless an uplink was logged, since a mirror holds a stopped center's root-final approvals. A review found that
`is_run_unknown` was then false for an executed burn. Asking whether a mirror has answered would not do: a center that is cut off from the WAN anchors without its mirrors.

**Cost.** While a center is unread, every due unapproved burn has `is_run_unknown`. Without a WAN, or with a logged uplink, it also awaits `outcome` and has no forecast. It can still be approved.

**Tests.** `prospects::count_possible_run_of_burn_approved_at_unread_center_with_wan` and `count_possible_run_of_burn_whose_approval_may_be_at_unread_center` in `orbital-history`.
The second had asserted the exemption. The case with a WAN was not run on a cluster.

**The list's filter.** A tester (a model) found that `condition=run-unknown` omitted such a burn: it judged reports that name no unread center. It now passes those centers to the same rule.
The first test covers that function; only the tester's script covered the route.
