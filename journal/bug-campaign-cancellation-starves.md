# Over HTTP, a campaign cancellation always lost its sequence number during an outage

**Found by** an independent tester (a model).

**Symptom.** With the other centers unreachable and a mission gate on the same key, `cancel_campaign` failed with `sequence-conflict` after 34 s.

**Cause.** Validators reserve the next number for 2 s. The server's check of each attempt first waited 3 s for the unreachable logs.

**Fix.** On every route, entries that have passed their check and lost their number are not checked again for 3 s. A shorter wait for logs that have failed was not built: it would leave any other slow check, and weaken that of an approval.

**Test.** `test_cancel_campaign_with_busy_key_while_other_centers_are_down`.

**Cost.** A check can be 3 s older than its submission. The Rust client also checks only once.
