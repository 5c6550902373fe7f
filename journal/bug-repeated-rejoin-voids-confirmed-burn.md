# A restart during a rejoin, or a second rejoin, voided a confirmed burn

**Found by** a review (the restart) and an independent tester (a model), on real processes (the second rejoin).

**Symptom.** After a start from an old disk, a confirmed burn read as on time, and ended as `wrong-incarnation`.

| Trigger | Cause | Fix |
|---|---|---|
| A second rejoin | The root state has only the last request, and [its marker](bug-rejoin-voids-confirmed-burn.md) kept one incarnation | One byte of the nonce counts the kept incarnations. The satellite derives it from the state that its request extends, so no void order becomes valid again |
| A restart during the rejoin | The vote record does not say why the satellite rejoins, so the new nonce had no marker, and the gate accepted no new command | A record from a rejoin gets the marker if it has an outcome chain. A wiped satellite has none |

The second fix alone would be unsafe if the counter had been restored with the disk, since the gate then holds nothing. The gate therefore [stores that such a rejoin has no marker](bug-restart-in-rejoin-makes-disk-old.md).

| Option, by reading | Why not |
|---|---|
| A flag in the vote record | A fallback image could not decode the record |
| Reuse the nonce after a restart | A replayed head could end the rejoin of a later rollback |
| Hold everything again at each restart of a rejoin | A plain restart would undo confirmations |
| Make the gate's disk old when a lost vote appears, and always set the marker | The boot has signed that its disk is current, so gateways would not return lost predecessors |

**Limit.** A restart before any peer had shown the lost vote [still voided them](bug-restart-before-lost-vote-voids-burn.md).

**Cost.** A marked nonce has 7 random bytes instead of 8. A disk that is copied during a marked rejoin, and restored with its counter, no longer voids earlier orders. It has the protection of any other disk that is restored with its counter and lacks no vote.

**Tests,** in `orbital-byzantine`: `execute_confirmed_burn_after_two_rejoins_from_an_old_disk`, `execute_confirmed_burn_although_its_satellite_restarts_during_the_rejoin`,
`execute_new_command_after_a_restart_during_the_rejoin_from_an_old_disk`, `execute_no_earlier_burn_after_a_restart_during_the_rejoin_from_a_restored_counter` and
`keep_orders_from_before_a_lost_disk_void_after_a_rejoin_from_an_old_disk`.
