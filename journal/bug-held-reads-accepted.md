# A held burn read `accepted`, and could not be confirmed

**Found by** an independent tester (a model). A carrier downlinked a target's `accepted` after the target had restarted from an old disk
and reported `held`. The stage went back to `accepted`, `command confirm` was refused, and the burn was missed.

**Cause.** A report ordered boots by their first logged entry. With store-and-forward that is the order of arrival, not of signing.

**Fix.** `OutcomeSequence` orders boots by incarnation and signed time, capped at the time of logging. The signed time alone was not enough,
because a start from an old disk is when a clock is likeliest to be wrong, so three rules do not depend on it:

- A gate holds a command until it is confirmed, so a boot that has only accepted it precedes every boot that has held it.
- A hold can be confirmed unless a boot that follows it both by time and by arrival has released the command. The gate checks the boot anyway.
- A confirmation that ends as `wrong-boot` refutes its boot, and `held_boot` moves to the next candidate.

**Cost.** None measured. No format changes.

**Tests.** `outcomes::keep_hold_when_acceptance_of_earlier_boot_is_logged_later` and the three tests after it, in `orbital-history`.
