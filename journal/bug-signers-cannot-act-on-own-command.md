# Limited signers could not cancel, select or confirm what they had approved

**Found by** an independent tester (a model). Routine principals could not cancel their routine rollout. Principals in their last 48 hours could neither select an alternative nor confirm a held burn.

**Cause.** Each of these orders was judged by its own fields: `needs_approver` stood for the class, and the copied `not_after` for the last start time.

**Fix.** A cancellation is checked against its command's class. A selection's window ends at the last start time of its members. From format 5 on, a confirmation is judged against the command that it names, which the gate always has.

**Rejected,** by reading. Ending each timed order's window at its owner's expiry, which helps no approver that expires earlier.

**Cost.** The confirmation needs format 5, since a gate of version 5 would ignore it.

**Test.** `let_routine_signers_cancel_their_routine_rollout` and `let_expiring_signers_select_what_they_have_approved` in `orbital-history`, and `let_limited_principal_confirm_only_what_it_could_sign` in `orbital-protocol`.
