# Replacing disks as the manual says lost most root-final entries

**Found by** an independent tester (a model). `orbital_validator_incomplete` was 0 about one second after a start on an empty disk, with under 8% of the entries. After seven disks, 45 to 80% were lost.
The gauge also ignored a replaced archive.

**Cause.** For the validator's own log, the gauge checked membership and an absent prefix, but not whether the log had caught up. Nothing reported the archive's content.

**Fix.** The own active log is complete once a quorum has confirmed its size in this process, as for a read lease, and while it holds every root-final entry. A closed one follows the rule of any other copy.
A log with released records is complete only while its archive has each released part, which is probed once after a start and for the first and the last one every 2 s, has the shards of all parts that were released before the start, and is not being repaired.

**Rejected.** Probing only the first and the last part: a second tester restarted a validator during a rebuild, and got 0 with half of the parts absent
(`find_an_absent_part_between_the_first_and_the_last_after_a_start`). Always requiring a quorum: the first validators of a new epoch would never report 0. The empty log of a later epoch counts as complete after 10 s without a quorum, if a gateway has answered, and no certificate or peer shows an entry.
That is wrong for a replaced disk that hears no peer before the epoch's first anchor, and is [gone](bug-empty-log-reads-complete.md).

**Cost.** A restarted validator reports 1 until it has a quorum, and has probed its archive with one or two small requests per 4 MiB, 32 parts at a time. An emptied archive of a running validator is noticed within 2 s, for two to four small requests per log in that time.

**Test.** `report_a_replaced_disk_as_incomplete_until_it_holds_the_active_log` and `report_a_replaced_archive_as_incomplete_until_it_holds_its_shards` in `tests/ground`.
