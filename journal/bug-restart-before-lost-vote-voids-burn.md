# A restart between an old disk and the detection of its lost vote voided a confirmed burn

**Found by** a review of [the fix for repeated rejoins](bug-repeated-rejoin-voids-confirmed-burn.md).

**Symptom.** A satellite started from an old disk, got the time and a confirmation in a short pass, and restarted. A peer then showed it a lost vote, and the burn ended as `wrong-incarnation`.

**Cause.** Only the boot that found the disk old could mark its rejoin. The next one had a current disk that lacked a vote, and took that for a restored counter.

**Fix.** A boot also marks its rejoin if its outcome chain has a start from an old disk, in the current incarnation, that is not proven root-final. The gate still holds the commands from before that start.
The chain is in the vote record, so no format changes. That proof needs a sweep of the fleet, in which peers show the lost vote or later votes replace it.

**Wrong guess.** That the two cases could be told apart only by the time of a vote.

| Option, by reading | Why not |
|---|---|
| Always mark the rejoin | A restored counter would never void an order |
| Mark it for a fixed time after `complete_after` | It depends on the clock, and no time bounds an outage or a lost quorum |
| A flag that the first new vote clears | The first peer need not hold the lost vote |

**Cost.** A disk that is copied in that interval, and restored with its counter, no longer voids earlier orders. It has the protection of any other disk that is restored with its counter and lacks no vote.
By reading, a lost vote that first appears after that proof and a further restart still voids them, as [their status announces](bug-pending-rejoin-reads-on-time.md).

**Tests,** in `orbital-byzantine`: `execute_confirmed_burn_although_its_satellite_restarts_before_it_finds_its_lost_vote`, and for the interval's end
`void_orders_after_a_restored_counter_if_an_earlier_start_from_an_old_disk_is_root_final`.
