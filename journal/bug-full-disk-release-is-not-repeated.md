# A segment that a full disk had released was unreadable after a restart

**Found by** an independent tester (a model). Seven validators with full disks each deleted a segment, and restarted. Its root-final entries then read as corrupt at all of them.

**Cause.** On a full disk the deletion precedes the manifest, and the release was meant to be repeated after a crash in between. But it first pinned pages from the local file, and failed for good.

**Fix.** Once the archive's copy is verified, a local one that is damaged or absent is released too, whatever `retained_bytes` is. Its pinned pages are then written from the archive.

**Cost.** None.

**Test.** `release_a_segment_again_that_a_full_disk_has_deleted_before_its_manifest` in `orbital-storage`.
