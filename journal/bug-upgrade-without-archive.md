# An archive outage at the first start after an upgrade stopped anchors and commands

**Found by** a review of [the fix for archive outages](bug-archive-on-critical-path.md), and reproduced on real processes.

**Symptom.** 59c83e23 has released segments without pinned pages. If the archive was down at the next start, the validator signed no anchor and sent no command or
cancellation. With three such validators, nothing of their center became root-final.

**Cause.** A start reads the control entries in order, and stopped at the first unreadable one. But released entries are root-final, and no anchor depends on them.

**Fix.** After a read error below the root's anchor, the finality stage continues at that anchor. It signs anchors, and sends cancellations and governance operations.
It withholds other commands and plan changes, and refuses queries of its indexes. It tries the read every 2 s, and then starts again from index 0. The same holds for a damaged entry.

**No fix exists for the commands.** A cancellation can precede its command in the log. Take two logs that differ only in whether a released entry cancels a new
command. The local disk has only that entry's index and hashes above it, so the validator cannot tell them apart, and in one of them it would send a command without its cancellation.
Fetching the entries from a peer or a mirror would help only if that one can read them, and then it sends the command itself. So commands wait only while the entries are on no
reachable disk. For the same reason a principal whose newest submission was released cannot start a submitter meanwhile.

**Cost.** None while the log is readable.

**Tests.** `anchor_without_archive_after_an_upgrade` in `tests/ground`. `detect_and_restore_missing_pinned_pages_after_an_upgrade` shows that the entries are not on the disk.
The validator logs the step to take.
