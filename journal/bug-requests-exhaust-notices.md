# Requests of `plan update` were refused or silently omitted

**Found by** an independent tester (a model), and by a review. In a fleet without a planner service, the 223rd move of one pass was refused, and outages with it. And from the 33rd
`--add` on, a service that started later could cancel the pass.

**Cause.** Since [an earlier fix](bug-booking-without-heartbeat.md), each request was a notice also while no heartbeat was in force. Nodes keep a notice until its pass ends, even a replaced one,
so any bound on notices either refuses updates or omits requests.

**Fix.** In that state the request is the edit itself. Its difference has a marker, an empty range of cleared starts that every release ignores. Differences are merged when a share is full, and keep
the marker. A notice is logged only to replace an earlier notice, as in 59c83e23.

**Rejected.** Not counting replaced notices: nodes still hold them, and would evict differences. Taking every difference for a request: the service could not optimize a plan that came from a file.

**A regression.** A second tester (a model) found that a marked request vanished when its station refused it. The service now restates such a request as a notice before it reverts the edit
(`keep_marked_requests_that_the_service_reverts`).

**Cost.** A refused request then names the service's principal, and is not listed if that has no notices left. A service of an earlier release ignores the marker.

**Tests.** `move_pass_without_using_the_limit_of_notices`, `protect_every_added_pass_from_a_later_planner_service`, `keep_marked_edits_apart_from_others_through_repetitions`,
`end_marked_request_with_the_edit_that_reverts_it`.
