# A rebuilt center denied entries that its mirror held

**Found by** an independent tester (a model), on real processes.

**Symptom.** A destroyed center was rebuilt, and its epoch closed, during an outage of the mirror. `get` said that an acknowledged entry above
the last anchor did not exist, and `relog` logged nothing and succeeded.

**Cause.** A poll that had failed counted as an answer, so a validator that had reached no holder took its empty copy for complete.

**Fix.** An index above the anchor of a closed epoch is absent only once a quorum of each assigned mirror has answered, and what they offered
is fetched. Until then the read is refused as retryable. The rule also covers the epoch's own members, whose disks may be old. Clients ask
every center for branches themselves.

**Rejected.** Leaving the whole epoch unsettled until then: command lookups and subscriptions, which need only its root-final part, would fail
throughout a mirror's outage.

**Cost.** If an epoch ended without a closing entry, and its validators start while one mirror is down, reads beyond its last entry fail until
that mirror is back or retired.

**Test.** `deny_no_entry_of_a_closed_epoch_before_its_mirror_has_answered` on real processes.
