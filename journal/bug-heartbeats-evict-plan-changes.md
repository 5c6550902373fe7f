# Heartbeats evicted confirmed plan changes

**Found by** an independent tester (a model). With 16 planners and two service instances, 107 of 126 confirmed passes left the plan.

**Cause.** A draft reserved an eighth of the share for heartbeats. Their number does not shrink with the share, and nodes evict differences first.

**Fix.** A draft reserves room for the heartbeats that are in force, and for four more. Before each heartbeat, an instance repeats the differences that it could evict.
If those no longer fit, it logs no heartbeat, so the service loses its lease instead of the fleet its passes.

**Cost.** With many planners, the service's principal can rely on fewer differences: about 15 with 16 planners. From about 32 planners on, two instances have no room, so [more than 20 are refused](bug-many-planners-end-lease.md).

**Tests.** `keep_updates_beside_more_heartbeats_than_an_eighth_of_the_share`, `repeat_differences_before_heartbeats_evict_them`.
