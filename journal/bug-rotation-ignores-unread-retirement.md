# A rotation could reopen a center whose retirement was in an unread log

**Found by** an independent tester (a model), by reading. It was reproduced in a unit test only.

**Symptom.** Without a WAN, a retirement is logged at a center that then goes down. `submit` accepts `replace-validators` for its subject, which the root can take after the retirement.

**Cause.** Only the retirement [checked for unread logs](bug-silent-gateway-hides-operation.md).

**Fix.** An operation that changes a center whose logs are all closed gets the same check. Without a WAN, only such a center's gateway can be retired.
Checking every rotation was rejected: a leaked key could not be replaced while any center is down.

**Cost.** Without a WAN, a closed center cannot be reopened while another one is unread, unless the operation closes that epoch too.

**Test.** `reopen_no_center_whose_retirement_an_unread_log_may_hold`.
