# A new planner removed confirmed passes

**Found by** an independent tester (a model). Three more principals got the planner role, and 22 of 150 logged additions left the plan.

**Cause.** Each planner's share is 512 changes divided by the planners, and nodes evict at once.

**Fix.** `governance submit` refuses an operation whose smaller share would change the plan, and `draft` warns; the remedy is to set the present plan in the same operation. Letting planners use each other's free
shares was rejected: satellites of earlier releases would still evict, and be sent those changes again in every pass. Changes that are logged while the operation is pending are not covered.

**Wrong guess.** The first check compared the plan with the whole share. A second tester lost 9 of 125 passes to 12 later outages, so it leaves room for notices
(`keep_room_for_notices_in_a_smaller_share`).

A third tester lost an outage and 8 requests, because notices change no plan. They are now counted too.

**Tests.** `detect_notices_that_a_smaller_share_would_evict`, `detect_passes_that_a_smaller_share_would_evict`.
