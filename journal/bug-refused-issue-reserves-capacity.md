# Issues that logged nothing used up a satellite's capacity for a day

**Found by** an independent tester (a model). After two campaigns that the operator's limits refused, the corrected one failed.

**Cause.** The client announced the orders to the gateway before it checked and signed them.

**Fix.** It announces them last. An issue that ends without a receipt still counts, since it may be logged.

**Cost.** None.

**Test.** `test_reserve_no_capacity_for_refused_campaign`.
