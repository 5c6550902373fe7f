# Starting, submitting, anchoring, repairing and stopping waited for the archive

**Found by** an independent tester (a model), in five ways:

| Trigger | Effect | Cause |
|---|---|---|
| A restart, with a healthy archive | No receipt for 98 s after 1,500 burns | Each start read every control entry, with one request each |
| A restart during an outage | No anchors, or no consensus | The same |
| An outage | A principal whose last entry was released could not submit | A new submitter reads its newest record |
| A hang, and 20 reads of an old entry | All reads and new submitters stopped | Each read held one of 16 shared threads for up to 10 minutes |
| A hang | No repair, and no exit on SIGTERM | One thread scrubbed and archived, and its requests could not be cancelled |

A review added four: that thread held a lock that a fork's rollback needs, the repair of a released span held the lock of every sync, each pass of the
scrubber read the span at the end of the released part, and a peer's request for an old share read the archive on the consensus thread.

**Fix.** A released segment leaves its *pinned pages* on the disk: the records with control entries, each client's newest record, and the leaf hashes that their
proofs need. Every other access goes through `BoundedStore`, which allows 8 unfinished reads, gives up after 3 s, and after 0.25 s once an outage is known. The archiver has
its own thread, holds no lock during a request, and is cancelled at a stop.

| Rejected option | Why |
|---|---|
| Keep whole pages | A proof needs up to eight more pages of its group, so a log with large entries and frequent commands would free nothing |
| A checkpoint of the command index | Bundles and new submitters would still read the archive |
| Refuse a read whenever no permit is free | One client proves 32 entries at a time, so a healthy archive would cause refusals |

**Cost.** Each pinned record stays on the disk, with up to 8 KiB of hashes for its group. Segments that an earlier release freed are pinned from the archive after the
upgrade, so the first start still reads it. A read of a released entry fails if the archive needs more than 3 s.

**Tests.** `archive_outages` in `tests/ground`; `read_control_entries_and_newest_submissions_without_archive` and
`write_missing_and_damaged_pinned_pages_again_from_archive` in `crates/core/storage`.

[An outage at that first start](bug-upgrade-without-archive.md) is a case of its own.
