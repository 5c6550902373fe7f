# A backup overwrote the only copy of acknowledged entries

**Found by** an independent tester (a model), on real processes.

**Symptom.** A center without a WAN restarted from old disks, and its second history became root-final. The next backup, and the archiver, replaced the archived
ground-final entries and their receipt, which was also the only evidence of the fork.

**Cause.** The archiver assumed that the validator holds every branch that the archive's tail can be on. And if the tail was longer than the log, it took any difference for damage.

**Fix.** Before root-final bytes replace a tail, its records become a losing branch in the archive, which a restore installs. That also covers the upload of a proven prefix. A longer tail
counts as damaged only if a checksum fails.

Refusing the upload was rejected: nothing that is root-final would be archived any more.

**Cost.** One copy of that tail.

**Test.** `keep_a_tail_that_the_anchored_branch_replaces_as_a_losing_branch` in `orbital-storage`.
