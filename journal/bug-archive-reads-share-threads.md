# Readers of a slow archive stopped mirrors and commands, and never recovered

**Found by** an independent tester (a model), in three forms. With an archive latency of 400 ms, a mirror lagged by 103 s and a cancellation took 20 s. After a latency spike of 3 s, reads took 6 to 9 s for good.
That collapse is the likely cause of the failed run of the workload `archived-log`.

**Cause.** Archive reads, local reads and transfers shared one queue of 16 threads, which refused nothing. A client asked one more validator every 50 ms, so a queue of 300 ms multiplied its own load by seven.

**Fix.** Clients and peers each have threads for the disk and threads for the archive. A read first runs with the archive denied, and only if it needs that, again on an archive thread. One that gets no such
thread within 40 ms is refused as `Overloaded`. A client repeats at most a tenth of its reads early, and the others only after twice their usual latency. After `Overloaded` it moves its one attempt to the next validator, with a delay that doubles up to 1 s.

**Rejected.** Classifying requests by their index: a proof, a range or a lookup by sequence number can need other pages than that of its index. An adaptive delay alone: a client would never leave one slow validator.

**Cost.** An archive read locates its page twice. A validator has up to 62 blocking threads instead of 16.

**Test.** `refuse_excess_reads_of_a_slow_archive_and_answer_other_reads_first` in `tests/ground`, and `repeat_a_tenth_of_the_reads_of_a_slow_center_and_each_overdue_one`.
