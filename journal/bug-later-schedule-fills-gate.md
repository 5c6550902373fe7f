# `issue` accepted commands that a later schedule kept off the gate

**Found by** an independent tester (a model). With 4,098 later commands on board, 1,167 of 1,500 new ones for an earlier gap were missed. No fault is needed.

**Cause.** The check of capacity started each gap with an empty gate.

**Fix.** The operator's open commands of later periods take the gate's records before the new ones, so `issue` refuses.

**Not done.** Letting an earlier command displace an accepted one would run them all. It needs a new outcome on board. Other operators' commands and the store's use by both kinds of order are still not counted.

**Test.** `count_held_orders_of_later_gaps_against_the_gate`.
