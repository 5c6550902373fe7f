# An outbox released an entry on the leaf of another process

**Found by** an independent tester (a model).

**Symptom.** Two processes shared a key. One stored an entry during an outage and restarted; the other had logged an equal entry
earlier. The outbox released its entry without logging it.

**Cause.** The recovery looked for the submission in flight by key and content alone, since the stream identifier existed only in
memory. Reading showed the same mistake a second time: when an anchor ends inside a span of receipts, or is of another branch,
the outbox compared the anchor's leaves by key and content, so an equal entry of another process, or a later equal one of its own
on the winning branch, released an orphaned entry.

**Fix.** A durable submitter draws one stream tag per center and start, and stores it with each attempt and each span. A span also
has the time of its last leaf. Only leaves with that tag, and no later time, count.

**Rejected.** One tag per outbox needs no change of the records, but two copies of one directory would then share it. Storing the
whole identifier would need a sync at each lost race for a sequence number, when the submitter draws a new one.

**Cost.** The commits of the outbox have format version 2; version 1 is read, and earlier programs refuse version 2. A submission
that an earlier program left in flight names no tag, so [any stream matches it](bug-upgrade-repeats-submission.md). The streams of one durable
submitter differ in 40 random bits instead of 64.

**Tests.** `log_entry_in_flight_after_restart_although_another_process_has_logged_an_equal_one`,
`log_orphaned_entry_again_although_the_anchor_has_an_equal_one` and `open_outbox_of_format_version_1_whole` in `orbital-client`.
