# The test of a delaying leader measured the machine's speed

**Found by** a test, `replace_leader_that_delays_with_valid_messages`, on an overloaded machine.

**Symptom.** Clients refused 4,274 entries, and the test allowed 3,999.

**Cause.** That bound stood for a replacement within about 1 s. But clients also refuse entries while the next leader drains the backlog, which takes spare CPU. On one shared core, three runs
refused 795, 2,359 and 4,504 entries, each with one view change, and with over 1,300 entries/s in every second; the faulty leader allows 533. On two cores, three runs refused none.

**Fix.** The test was wrong. It now requires a rate that the faulty leader cannot reach while the fault still lasts. `replace_leader_with_tiny_blocks_within_one_second` holds the same strategy
to 1 s on the virtual clock. The client's own tests bound when it refuses entries.

**Cost.** No test on real processes bounds the refused entries under this fault.
