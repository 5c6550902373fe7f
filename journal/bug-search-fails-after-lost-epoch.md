# Searches failed after the loss of indexed entries

**Found by** an independent tester (a model), on real processes, in a fleet without a WAN.

**Symptom.** After a center had lost root-final entries, each search page that reached one failed with `unavailable`, also for the next epoch's matches. `orbital_center_unavailable_entries` read 0, or too little.

**Cause.** The server took an entry that it had once indexed as root-final for readable.

**Fix.** Every 5 s it reads the last such entry of each log. If that is unavailable, a binary search finds where the loss starts. Searches end there and are not current, and the gauge counts the rest.

**Rejected.** Truncating the index, as for a lost branch: an outage of the archive gives the same refusal, and would cost the whole index.

**Cost.** One read per log every 5 s. A search can still fail in those 5 s, or if only entries before a readable one are unavailable.

**Test.** `test_search_past_epoch_that_is_lost_after_it_was_indexed`.
