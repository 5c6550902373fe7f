# Principals that were limited to routine commands ended a burn

**Found by** an independent tester (a model). Two of them replaced an approved burn with a routine packet, and the satellite signed `replaced`. An expiry was bypassed in the same way.

**Cause.** The limits judged an order by its own action and window, and ignored what its group link ends. An owner's cancellation ignored the class too.

**Fix.** From format 5 on, every order with a group link is hazardous for the class limit, wherever it is judged. That includes alternatives, whose rivals can block or preempt the default.
`check_cancellation_limits` judges a signer against the real order of each member that a decision or a cancellation ends. Clients apply it to the logged members, the gate to the pending ones, and couriers to the commands that they hold.

My first version had the class rule in format 4 too. An independent tester (a model) showed that it voided an accepted replacement at the upgrade, and made old and new validators disagree on blocks.

**Rejected,** by reading. A class or a window in `GroupMember`: the signers state those themselves. Demanding evidence from a limited owner: it would void the cancellations of routine commands that are on their way.

**Cost.** In format 5, routine principals cannot replace even a routine command; they cancel it and issue another. A gate cannot judge a command that it has not seen. With a client of their own, signers can therefore still end one beyond their expiry, or a limited owner its own burn, if their order arrives first.
The second needs a burn that was countersigned before its owner was limited; `ignore_cancellation_of_unseen_burn_by_its_owner_who_is_limited_to_routine_commands` expects that failure.

**Test.** `keep_routine_principal_from_ending_burn_by_group_link_or_as_its_owner` in `orbital-protocol`, `refuse_decision_of_principal_that_may_not_cancel_a_member` in `orbital-history`, and `ignore_member_or_selection_whose_signer_may_not_cancel_the_original` and `ignore_cancellation_of_burn_by_its_owner_who_is_limited_to_routine_commands` in `orbital-command`.
