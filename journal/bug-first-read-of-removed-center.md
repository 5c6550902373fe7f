# The first `get` of a removed center failed

**Found by** an independent tester (a model).

**Cause.** The client's saved head did not show the retirement, so the refresh asked the center itself, for which the profile has no address. The other centers supplied the new head
meanwhile, and a second `get` worked.

**Fix.** The refresh succeeds if the head that it has fetched shows that center as retired.

**Cost.** None.

**Test.** `refresh_head_for_removed_center_whose_retirement_is_not_known_yet` in `orbital-client`.
