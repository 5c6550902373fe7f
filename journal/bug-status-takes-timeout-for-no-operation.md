# A status omitted a pending revocation that a slow log held

**Found by** a review of [an earlier fix](bug-status-misses-pending-operations.md). If a log took over 1 s to list its governance entries, and no gateway held the operation, a burn that it voids had a forecast and no warning.

**Cause.** The status took only the state of the read, and dropped its list of unread logs.

**Fix.** A center that the report does not already name as unread gets the timeouts of a lookup: 3 s per page, and 10 s in all. If that fails, the evidence has `unread_governance_center`, which removes the forecast and adds a warning.

**Rejected,** by reading. Removing the forecast whenever any log is unread: one dead center would remove every forecast for its whole outage, and `unread_centers` names it already.
Adding the center to `unread_centers`: its commands were read, and that list turns an unapproved burn into "may have run".

**Cost.** A center that fails between the lookup and this read delays one status by 3 s instead of 1 s. A server waits only 2 s for a forecast, so behind a slower log it shows none, and no warning.

**Tests.** `wait_for_slow_governance_entries_of_a_center_that_has_answered`, `warn_of_center_that_does_not_list_its_governance_entries`.
