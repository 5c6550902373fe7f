# A silent gateway hid a pending operation from a retirement

**Found by** an independent tester (a model), on real processes.

**Symptom.** Without a WAN, `replace-validators` was logged at a center whose gateway was down. Its subject was then retired, and got a new epoch when the gateway returned.

**Cause.** A failed query counted as an empty queue.

**Fix.** `draft` and `submit` read the operations of such a center from its active logs. Without a WAN, a retirement is refused while a remaining center is unread in both ways.
Other operations proceed, because they must work while a center is dead. Reading every log in all cases was rejected: an entry that validators never forward would block retirements for good.
That left [a gap](bug-restarted-gateway-hides-operation.md).

**Cost.** A dead center delays `draft` and `submit` by another 3 s.

**Test.** `refuse_retirement_beside_an_operation_that_a_silent_gateway_has_not_reported`.
