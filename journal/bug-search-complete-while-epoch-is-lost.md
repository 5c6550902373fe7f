# A search read as complete without the matches of a lost epoch

**Found by** `test_search_past_epoch_that_is_lost_after_it_was_indexed`, once, under load.

**Cause,** by reading. A search read the index of the first lost entry twice: for `is_complete`, and later to limit the query. If the background check set it in between, the page was complete and omitted those matches.

**Fix.** The search reads it once. Before the check has noticed the loss, a match there fails to be proven, which is an error.

**Cost.** None.

**Test.** That test. The window is microseconds long, so it has not been seen to fail again, with or without the fix.
