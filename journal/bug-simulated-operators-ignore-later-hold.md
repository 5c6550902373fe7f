# Simulated operators ignored a hold from another incarnation

**Found by** a test: 1% of random seeds, such as 4000925, ended with a command that was still `held`.

**Cause.** Since [a rejoin from an old disk keeps orders valid](bug-rejoin-voids-confirmed-burn.md), a gate can sign a hold in another incarnation than the order's. The scenario's operators read only
the links of the order's incarnation, so they never answered it. The shipped client reads every incarnation.

**Fix.** They read all outcomes of the command, and check the chain in every incarnation from its order to its holds. No check of a run has changed.

**Cost.** None in the product.

**Test.** `confirm_hold_that_is_signed_after_a_rejoin_from_an_old_disk` in `orbital-scenario`.
