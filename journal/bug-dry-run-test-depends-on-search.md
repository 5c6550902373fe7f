# The test of offered uplinks depended on a random search

**Found by** the CI: `count_uplink_that_the_service_would_book_in_dry_run` timed out once. Of 130 repetitions, over 20 needed 45 s or more instead of 10 s.

**Cause.** The test waited for an offered uplink that precedes the planned one. The planner's search is seeded by the time, and some of its plans serve every satellite before its offer.
The slow clusters did have offers, since a dry run with a deadline counted them. A deadline was no remedy: one plan beat the urgent offers too.

**Fix.** The target has no opportunity within the search's range, and one within the offers' range. The test requires an uplink before the target's first planned pass. 60 of 60 runs took 10 s.

**Limit.** The search's range reaches that opportunity after about 200 s.
