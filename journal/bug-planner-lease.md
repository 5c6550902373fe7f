# A planner instance that could book nothing kept the lease

**Found by** an independent tester (a model). An instance that resumed after its successor's death kept a term that every station refused. One whose input file hung stayed active without an error.
With three validators of its center dead, a working one lost the lease half of the time on a fast clock.

**Cause.** The term was reused after its expiry, if no later heartbeat was left. Heartbeats ran apart from the planning cycle. Each heartbeat tried the profile's center first, which still
answered probes.

**Fix.** An expired lease needs a new term. A heartbeat expires at most one lease after the cycle's last step; a search, whose moves are bounded, gets 10 minutes of wall time more, since on a
fast clock it would otherwise never finish within its lease. Changes go to the center that last gave a receipt. The cost: the service does not return to its profile's center by itself.

**Tests.** `claim_greater_term_only_after_lease_has_expired`, `take_over_from_instance_whose_cycle_hangs`, `stay_at_center_that_gives_receipts`.
