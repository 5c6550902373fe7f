# Python could not read the status of a command whose outcome had left the search index

**Found by** an independent tester (a model).

**Cause.** The client found the outcome's entry by a search, since the report did not locate it.

**Fix.** A report has `outcome_locations`, which the client reads by position. It searches for another copy only if those centers fail.

**Cost.** A few bytes per report.

**Test.** `test_verify_outcome_that_no_search_finds`.
