# Several OEMs in one file were misread in silence

**Found by** an independent tester (a model). A later segment of an older message overrode the newer message, so passes followed a cancelled maneuver. One designator under two spellings became two satellites, and shifted the others' numbers.

**Cause.** The reader discarded the messages' headers, and compared only names.

**Fix.** Overlaps go to the latest `CREATION_DATE`, then to the message that starts last. Messages that differ and have no order are refused, and so are those 1,000 km apart where they first overlap, as two spacecraft under a tool's default name are.
Names compare without case. Other names under one designator are refused rather than joined, because satellites of one launch can share a provisional one.

**Wrong guess.** Refusing every disagreement between undated messages broke the documented rule that the later start applies.

**Cost.** None.

**Test.** `prefer_newest_message_to_later_segment_of_older_one`, `refuse_two_orbits_under_one_name` and `give_one_designator_one_satellite`.
