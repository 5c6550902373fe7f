# An upgraded mission gate logged digests twice

**Found by** an independent tester (a model). A gate of 59c83e23 ended with a submission in flight, and its successor of this release logged those digests again:
525 entries for 501 packets. SIGTERM during an outage leaves such a submission too, so a clean stop was no remedy.

**Cause.** The [fix for shared keys](bug-outbox-shared-key.md) looks for the submission under its stream tag. Earlier releases stored none, and their record was discarded.

**Fix.** That record is kept, with tag 0, and is settled as its writer would have: by key and content, from its lower bound to the recovery's own entry. The receipt takes the tag
of the leaves that were found. The same holds for a queue of 10e8ad4.

**What cannot be fixed.** If that submission was not logged, and another process with the same key has logged equal entries in that range, they count as this outbox's. Both runs leave
the same log and the same disk, so either this one merges or the ordinary one repeats. The entries are then in the log under the same key, once instead of twice, as in 59c83e23.
Comparing with the tag of the previous receipt was rejected on paper: a clean restart or a lost race changes the tag, so a difference proves nothing.

**Cost.** None.

**Tests.** `log_submission_that_earlier_release_left_in_flight_once`, `open_outbox_of_format_version_1_whole`. With the real binary of 59c83e23, the case above gives 501 entries.
`log_submission_of_earlier_release_although_another_process_has_logged_an_equal_one` is expected to fail.
