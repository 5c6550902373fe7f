# One satellite with a high number halted the root

**Found by** an independent tester (a model). After satellite 60001 had missed its passes for 30 hours, its summary had 362 kB, and no vote or outcome followed it. With satellite 16001, every node's summary
exceeded the limit, so restarted satellites never voted again.

**Cause.** The bitmaps of a summary were indexed by the satellite's number, and a satellite without passes signs five complaints per 4 hours, each with a bitmap. Complaints expired only when another was inserted.

**Fix.** From format 5 on, a summary can list its signers once, and its bitmaps index that table. Before, it omits the signers whose bits cost more than their signatures, which the peer then sends again.
It drops its oldest complaints beyond 24 KiB, and never exceeds the limit for that reason. Complaints also expire on a timer.

**Tried and rejected.** Positions in the committee: the two ends of a pass can be in different committee epochs, and denials are of an earlier one. Omission alone: a fleet whose numbers are all high would get every vote again in each pass.

**Cost.** In format 4, up to 10 kB of repeated complaints per pass, for four days. A satellite with version 5 still builds the large summary.

**Test.** `keep_summaries_small_and_expire_the_complaints_of_a_satellite_with_a_high_number`.
