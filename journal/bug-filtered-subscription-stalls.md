# A filtered subscription never passed a long run without a match

**Found by** an independent tester (a model).

**Symptom.** If the next match was further away than one token's lifetime of scanning, `subscribe_entries` returned nothing, for ever.

**Cause.** The cursor moved only at matches, so each new connection scanned the same entries.

**Fix.** While the filter skips entries, the server sends an event with only an identifier twice a second. Python adopts it if the
subscription has a filter and the cursor does not go back.

**Test.** `test_resume_filtered_subscription_after_the_skipped_entries` in `python/tests`.
