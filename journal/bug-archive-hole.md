# An archive that had lost objects kept a hole in silence

**Found by** an independent tester (a model), against [the fix for unmounted archives](bug-unmounted-archive.md). The case was reconstructed from its title.

**Symptom.** Records that the archive had lost after their release stayed lost, with no error, while further segments were released.

**Cause.** Nothing read a released span again. An upload looks only at the preceding byte, and the repair of one span fills the rest of its part with zeros,
after which that part seems complete.

**Fix.** The archiver passes over all uploaded spans, and reads the last 64 bytes of each in each part. If they are absent or zero, it compares the span.
It uploads a local one again, and hands a released one to the scrubber, which fetches it from peers. A pass also restores `owner`, `head`, `tail` and `governance`.

| Rejected option | Why |
|---|---|
| Check that each part exists | A part filled with zeros exists |
| Download everything in each pass | It costs the archive's size each time |
| Release nothing while a hole exists | A hole that no peer can fill would fill the disk. Each segment's own copy is verified anyway. |

**Cost.** About five small reads per second for each archived log. A pass over 1 TB takes three days. Changed bits in released records are still found only by a read or an audit.

**Tests.** `serve_released_entries_and_restore_destroyed_center` on real processes, `refill_emptied_archive_from_the_log_and_from_a_peer` in `crates/core/storage`.
