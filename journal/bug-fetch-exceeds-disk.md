# A validator that fetched a log larger than its disk archived nothing

**Found by** an independent tester (a model), on real processes, with no fault.

**Symptom.** A validator with an empty disk and a new archive filled the disk, uploaded no byte, and never became ready. A new mirror has the same path.

**Cause.** Only root-final records may be released, since a fork can replace any others. The archiver knew records as root-final only once the log held a whole anchor.

**Fix.** While the log is shorter than the anchor and exceeds `retained_bytes` by a segment, the archiver asks other validators for a proof that the log is a prefix
of the anchor. It uploads and releases up to that size, without a `head` object. The fetch pauses on a full disk, and [a release needs no space](bug-release-needs-free-space.md).

The first version asked only about the newest anchor, which nobody holds in a partly lost epoch; a tester (a model) found that. A source that lacks it now proves the prefix
against the anchor of its own verified head (`fetch_partly_lost_log_that_exceeds_the_disk_into_new_archive`). That test then failed for another reason: the fetch
filled the disk before the first periodic sync, and only synced segments are released. With an archive, a fetch now syncs every 16 MiB.

The fetch's own verification could not serve as the proof: a catch-up aims at a committed tree, which need not be root-final.

**Cost.** One small request per 5 s. Until the log has reached the anchor, an audit of that archive reports records without a head. Entries above the anchor must still fit the disk.

**Test.** `fetch_log_that_exceeds_the_disk_into_new_archive` in `tests/ground`.
