# The promise check misjudged witnessed anchors below a withheld tree

**Found by** the step `hacked-center`, with 92 violations of three rules. An independent tester (a model) repeated and traced them.

**Cause.** The checker took the anchored size of a withheld log from final heads alone. Those skip heights, so the last honest anchor appeared only under a witnessed header, and true proofs read as false.
Conversely, `witnessed-is-kept` compared only sizes, and would have passed an invented tree that reverts a witnessed checkpoint.

**Fix.** The checker searches for the prefix of the stored tree that the hacked gateway's filler extends to the final anchor. A witnessed checkpoint within that prefix counts as anchored, and one beyond it violates `witnessed-is-kept`.

**Limit.** It knows only the witnessed checkpoints of sampled reads, so it can still report a true answer as false. The step itself was not run again.

**Tests.** `keep_promises_and_detect_each_corruption` has an invented tree that extends a witnessed checkpoint, and one that lacks its last entry. `find_prefix_that_copies_of_a_leaf_extend` tests the search.
