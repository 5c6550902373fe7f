# A superseded burn ran although its replacement had arrived in time

**Found by** an independent tester (a model). A gate with 128 waiting burns kept out the replacement of the first, which was due six hours later. Separately, an overdue burn started on the briefing of the pass that carried its replacement, and a test asserted that.

**Cause.** A decision was an ordinary command, which is due at its own time.

**Fix.** It is due with its first rival.

- The gate admits a decision or a selected alternative that can end a pending member to the reserve of ready commands, and any member an hour before its first rival. The outcome chain has a reserve of 1 MiB for decisions.
- A courier sends a selection, and a member whose rival is due within 12 hours, before other commands. It sends no member before a decision that ends it, and none in a one-way pass until the target has signed for that decision.
- A briefing lists each such member as it lists a cancellation that may be void, with the tag of the decision, until the target has signed for that and for the member that it selects. A gate that has the decision disregards the entry. One of version 5 waits for the next briefing, which follows its outcome.
- A selection names the members that can start as its rivals, since a gateway may hold nothing else of the group. An independent tester (a model) found that my first version lacked this.
- A member that waits for its stage is not ready, so its selection discards no alternative.

**Rejected,** by reading. Decisions in the barrier's manifest: version 5 would discard everything behind it, and a decision that a full store refuses would block its satellite.

**Cost.** An overdue burn is missed if the decision that its briefing announces does not arrive within its tolerance. If a decision cannot apply, a satellite that has only one-way passes never gets the member that stays in force.

**Open.** If the member is on board and waits for its predecessor, a one-way pass that loses the decision can still start it through that predecessor. Withholding the predecessor would stop the replacement too, which follows the same one.
`start_no_replaced_burn_by_its_predecessor_if_a_one_way_pass_loses_the_decision` expects that failure.

**Test.** `admit_decision_to_full_gate_before_its_rival_is_due`, `keep_alternatives_while_selected_command_waits_for_its_stage` and `group_delivery` in `orbital-command`. `start_no_overdue_original_before_the_decision_in_the_pass_of_its_briefing` replaces the test that asserted the run.
`check_group_decisions_in_a_full_gate` in the gate's model found that a selected alternative still waited outside, so that a concurrent selection won.
