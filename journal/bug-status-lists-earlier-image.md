# `command images` listed the earlier of two loads

**Found by** an independent tester (a model), with a satellite clock that was ahead.

**Cause.** Each time was capped at that of its entry, so the outcomes of one downlink tied, and a hash decided.

**Fix.** The satellite's own times break that tie. Two loads within one millisecond, or a step of that clock between them, would need the links' numbers.

**Cost.** None.

**Test.** `order_loads_of_one_downlink_by_the_clock_of_their_satellite`.
