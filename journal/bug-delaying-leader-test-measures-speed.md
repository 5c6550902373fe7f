# The test of a delaying leader measured the machine's speed

**Found by** a test, `replace_leader_that_delays_with_valid_messages`, on an overloaded machine.

**Symptom.** Clients refused 4,274 entries, and the test allowed 3,999.

**Cause.** That bound stood for a replacement within about 1 s. But clients also refuse entries while the next leader drains the backlog, which takes spare CPU. On one shared core, three runs
refused 795, 2,359 and 4,504 entries, each with one view change, and with over 1,300 entries/s in every second; the faulty leader allows 533. On two cores, three runs refused none.

**Fix.** The test keeps its bound, and runs alone. `replace_leader_with_tiny_blocks_within_one_second` also holds the same strategy to 1 s on the virtual clock.

**Failed attempt.** The bound was first replaced by a rate that the faulty leader cannot reach. A second reader (a model) showed that a replacement after almost 3 s would then pass.

**Cost.** No other test runs during its 6 s of load.

A submission of `grow_from_six_to_seven_centers_under_load` once failed, in a run of 79 s instead of 15 s. The test discarded the error, and now prints it. I guessed overload and
ran it alone for a while. But it passes on three busy cores, so the cause is unknown, and it runs beside other tests again.
