# `find_packet` reported an acknowledged packet as absent

**Found by** a review; a test with real processes confirmed it.

**Symptom.** A center acknowledged a digest, and lost it before `close-epoch`. `find_packet` returned an empty list, as for a packet that was never logged.

**Cause.** The server answered `is_complete: false`, but Python read only `is_current`.

**Fix.** Without a match, an incomplete `find_packet` raises `ApiError` with the code `unavailable`, as the documentation of 59c83e23 said.

**Rejected.** Failing every incomplete search: a center stays incomplete for good after a fork, so no surviving entry could be listed.

**Cost.** After a fork or `close-epoch`, `find_packet` raises for every unknown packet at that center. `search_entries(packet_digest=...)` lists what survives.

**Test.** `test_report_no_packet_as_absent_that_a_lost_epoch_may_have_acknowledged`.
