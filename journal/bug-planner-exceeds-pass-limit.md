# The planner flew more than 3% extra passes

**Found by** the release's measurements: with four dead satellites, 401 crosslinks flew where 388 were planned.

**Cause.** The budget refunds passes that did not occur. It took every pass of a down satellite since its last answer for one. But no gateway observes a crosslink, and a satellite flies those until it fails, which can be hours after its last ground pass.
In the run above, three flown crosslinks were refunded. A probe was also free until it succeeded, when it could be too late to cancel another pass: 1 of 12 runs of a model flew 708 ground passes with a limit of 707.

**Fix.** A down satellite's crosslinks are free only from its first missed ground pass on. A probe is charged from an hour before its lead time until it starts.

**Wrong guesses.** Crosslinks that a satellite had not learned of, and misses that were wrongly inferred from an absent vote: traced runs with four dead satellites had neither.

**Cost.** About one crosslink for each satellite that fails. A miss that is inferred from an absent vote is still refunded, and is no proof.

**Test.** `charge_crosslinks_that_satellites_flew_before_their_first_missed_pass` flew 59 for 57 without the fix. The probe's charge has no test of its own.
In a model with four dead satellites, 6 of 12 polar runs exceeded the limit before, and none after. The release's own runs were not repeated in the simulator.
