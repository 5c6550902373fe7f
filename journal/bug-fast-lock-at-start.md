# Satellites that started directly on data of 10e8ad4 all rejoined

**Found by** an independent tester (a model), in 3 of 3 runs. The root then halted until a readmission.

**Cause.** A fast lock above the final head counts as a lost vote, since no voting rule honors it. When a fleet stops with a block in flight, every satellite has one. The first write then replaced the lock.

**Fix.** The process refuses to start from such a lock, before any write, and names the step: run a96668e5 on the data until the root has a new final block.

**Cost.** A single such satellite, which could have rejoined, needs that step too. It keeps its commands in return.

**Test.** `refuse_to_start_from_a_fast_lock_and_change_no_record`, on a constructed record. No process of 10e8ad4 was run.
