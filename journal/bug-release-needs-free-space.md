# A full disk kept its segments although they were archived

**Found by** an independent tester (a model), on real processes.

**Symptom.** An outage of the archive filled the disks. Afterwards each validator uploaded everything, released nothing, and the center stayed stopped.

**Cause.** A release wrote the pinned pages and the manifest before it deleted the segment.

**Fix.** If either write finds the disk full, the segment is deleted first. Its copy is verified by then. The manifest follows, and the pinned pages are written from the archive.

A reserve file was rejected: the buffered records of the log would compete for its space. A segment frees 256 MiB at once.

**Cost.** After a crash between the deletion and the manifest, reads of that segment fail until it is released again or repaired from peers.

**Test.** `release_segments_on_full_disk` in `crates/core/storage`.
