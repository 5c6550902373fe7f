# A command's status missed a pending operation that voids it

**Found by** a review.

| Trigger | Cause | Fix |
|---|---|---|
| 16 other operations are pending | The status asked only the gateways, which [hold no more](bug-full-gateway-hides-operations.md) | If a gateway is full, it reads the active logs |
| Any gateway is silent | A timeout of 1 s enclosed those of 5 s for each gateway, and discarded the others' answers | The timeout of 1 s applies to each gateway and each log |
| The operation's validators reach no gateway that answers (seed 1310000; also one dead gateway without a WAN) | No gateway holds it, and none can tell | The status always reads the active logs, at the same time as the gateways |

**Rejected.** Calling `collect_pending_state`: a silent center would delay each status by 8 s.

**Cost.** Each forecast reads all governance entries of the active logs, for up to 1 s. A slower log was skipped without a warning, until [a later fix](bug-status-takes-timeout-for-no-operation.md).
A mission gate's classification of packets (up to 2 s) and the checks of plan changes had the same fault, and read the logs while a gateway is full.

**Tests.** `warn_of_voiding_operation_that_a_full_gateway_does_not_hold`, `warn_of_voiding_operation_while_another_gateway_is_silent`, `warn_of_logged_voiding_operation_that_no_gateway_holds`,
`find_the_pending_operations_that_a_full_gateway_does_not_hold`.
