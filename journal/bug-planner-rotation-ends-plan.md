# A new planner key ended the plan without a warning

**Found by** an independent tester (a model), by reading; a test on real processes confirmed that the operation was accepted.

**Cause.** A new key or a lost role voids the planner's changes. Once the base plan has ended they are the whole plan, and the service then tells the stations to cancel every pass.

**Fix.** `governance submit` computes the plan under the next registry. It refuses the operation if that ends sooner than the present plan and within two days, unless it also sets a
base plan. A revocation must not wait, and gets a warning.

**Cost.** Such an operation reads the plan, and needs a gateway that answers. A planner's revocation waits up to 2 s for one.

**Test.** `refuse_rotation_of_planner_key_that_ends_the_plan`.
