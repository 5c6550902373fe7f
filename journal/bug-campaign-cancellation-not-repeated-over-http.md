# Over HTTP, an operator could not repeat its campaign cancellation at another center

**Found by** a review of the code.

**Symptom.** With a WAN, `cancel_campaign` returned 0 at a second center, and the console offered no cancellation, although the first center might never deliver its own.

**Cause.** The server applied the rule without a center, which treats a cancellation at any center as covering all.

**Fix.** A submission is accepted while some open center lacks its cancellations. `GET /v1/campaigns/{id}` takes `center`, which Python passes. Without it, as for the console, it offers the cancellation while some open center lacks one.

**Test.** `test_repeat_own_campaign_cancellation_once_at_each_center`.

**Cost.** The console keeps its button until the satellites have answered. Python of 59c83e23 passes no center, so its repeat at the same center logs the cancellations again instead of returning 0.
