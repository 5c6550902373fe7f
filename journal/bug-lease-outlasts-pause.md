# A validator answered from before a pause that had stopped its clocks

**Found by** a review ([mirrors](mirrors.md#two-documented-limits-that-were-wrong-answers)), and reproduced in the simulator.

**Symptom.** For up to 500 ms after such a pause, however long, a validator could deny a submission that its peers had acknowledged meanwhile.

**Cause.** The lease measured the age of the peers' confirmation with local clocks. No local clock shows that pause, so the first fix, a second clock, could not cover it.

**Fix.** A read whose answer can change needs the confirmation of a heartbeat that left after the read arrived. That uses only the order of local times. One round of
heartbeats runs at a time, and the reads that arrive meanwhile share the next. The messages are those of earlier releases.

The lease kept only a peer's oldest report that was ahead of the local log. Under load it would have dropped the echo of a round, so it now keeps the newest too.

`is_ready` in a status still follows the clocks, because it has to be answered without a quorum. Clients take no size from a status without a confirmed read before it.

**A regression of the fix,** found by an independent tester (a model). A waiting read kept one of its connection's 64 permits. With two validators down and a third delayed by 250 ms,
500 reads/s took 5 s at the median, and some failed. Such reads now wait outside that limit: `answer_a_request_behind_many_reads_that_wait_for_a_round`.
In one run each of a debug build, the median fell from 4.3 s to 0.28 s, and the failures from 887 of 19,950 to none. With the old lease it was 0.9 ms.

**Cost.** Each such read waits for one or two round trips to the slowest member of a quorum, and until the validator has the blocks that four peers had. A round has 12 messages.
A validator that loses its quorum stops answering at once, not 500 ms later.

**Test.** `end_lease_during_pause_that_stops_the_clocks` in the simulator. It replaces a unit test of that name, which required a lease of no length and made no read. Every
simulation now asks the validators that lack a submission for it at once, not 500 ms after its receipt.
