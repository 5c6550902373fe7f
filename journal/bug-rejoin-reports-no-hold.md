# A rejoining satellite reported no hold

**Found by** an independent tester (a model), on real processes. A satellite started from a disk that lacked an accepted burn. The burn read as on time, could not be
confirmed, and was missed.

**Cause.** The old root votes made the satellite rejoin before the gateway had delivered the burn again. A rejoining gate deferred every command that it had not accepted, and
so signed no `held`.

**Fix.** A rejoining satellite whose disk has an outcome chain holds such a command, and a confirmation releases it. A wiped one still defers it: it may know only revoked
keys, and signs no link before its rejoin. Commands that were issued after the start still wait for the new incarnation.

**Cost.** None. No format changes. Earlier images keep the defect.

**Test.** `restart::hold_and_release_burn_that_is_delivered_again_during_rejoin_from_old_disk` in `orbital-command`.
