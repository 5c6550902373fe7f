# Replacing disks as the manual says lost most root-final entries

**Found by** an independent tester (a model). `orbital_validator_incomplete` was 0 about one second after a start on an empty disk, with under 8% of the entries. After seven disks, 45 to 80% were lost.
The gauge also ignored a replaced archive.

**Cause.** For the validator's own log, the gauge checked membership and an absent prefix, but not whether the log had caught up. Nothing reported the archive's content.

**Fix.** The own active log is complete once a quorum has confirmed its size in this process, as for a read lease, and while it holds every root-final entry. A closed one follows the rule of any other copy.
A log with released records is complete only while its archive has the first and the last released part, has the shards of all parts that were released before the start, and is not being repaired.

**Rejected.** Always requiring a quorum: the first validators of a new epoch would never report 0. An empty log counts as complete after 10 s without a quorum, if a gateway has answered, and no certificate or peer shows an entry.

**Cost.** A restarted validator reports 1 until it has a quorum. An emptied archive of a running validator is noticed within 2 s, for two to four small requests per log in that time.

**Test.** `report_a_replaced_disk_as_incomplete_until_it_holds_the_active_log` and `report_a_replaced_archive_as_incomplete_until_it_holds_its_shards` in `tests/ground`.
