# An approved burn of a retired satellite read `awaiting-approval`

**Found by** the promise check.

**Cause.** The burn was logged while the retirement was pending. A report judged it under the newest registry that had been logged by then, which lacks its target.

**Fix.** It is judged under the newest of those that has its target. It keeps its stage, and the explanation says that it is voided.

**Cost.** Without an outcome it ends as `outcome-unknown`, like a burn that was logged before the retirement.

**Test.** `keep_approval_of_burn_that_was_logged_while_retirement_of_its_target_was_pending`.
