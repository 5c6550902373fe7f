# Without a WAN, two retirements left one open log

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a fleet of three, the first step of `retire-center` applied to two centers in turn. No outcome could then be logged at two.

**Cause.** The check counted the gateways that are not retired, and without a WAN the first step closes only the log.

**Fix.** `draft` and `submit` refuse either step unless two centers keep an open epoch. The root's rules stay the same, since every release must compute the same registry.

**Cost.** A forked or closed center must get new validators before it counts as remaining.

**Test.** `count_no_center_whose_retirement_has_begun_as_remaining`.
