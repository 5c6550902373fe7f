# The planner as a service

**Problem.** Renewing the plan took seven manual steps a day, nothing reacted to a missed pass, and no alert covered a burn. The
planner's state machine needs a process that survives the loss of its machine, agrees with stations that can say no, and shares
outages and operators' bookings between instances. Satellites and validators on 10e8ad4 must not notice.

## Where outages, requests and heartbeats are stored

| Option | Verdict |
|---|---|
| A new kind of entry | Rejected. A validator on 10e8ad4 cannot decode a log that holds one, not even as a mirror. |
| An `operator-action` entry with JSON | Rejected. It is no control entry, so finding it means reading all telemetry, or trusting one server's search index. |
| A file or database that the instances share | Rejected: a second replicated store, and no audit trail. |
| A plan change whose difference has a new version byte | Chosen. "One that does not decode changes nothing" was already the rule. It is signed, logged, expires by itself, and every gateway serves it. |

The price is that satellites receive notices that they do not need, and that notices count against a planner's 512 changes.

The first design numbered notices like differences. A busy service would then have evicted a week-old outage, and a heartbeat could
have evicted a difference that still mattered, with no draft to notice that. Notices now have numbers above 2^52, and drafts must be
right with three quarters of the share. Checking that one eviction suffices: each contact is decided by the last change that names it,
or else by the base plan, so a shorter evicted prefix gives one of those two results.

## The stations' interface

| Option | Verdict |
|---|---|
| Reserve, cancel and list, with an identifier per booking | Rejected. A crash between a station's answer and the ledger needs a recovery path that everyday operation never runs, and a cancellation must precede the booking that needs its antenna. |
| One request with the whole schedule, answered by its exceptions | Chosen. It is idempotent by construction. Takeover, a manual `plan update` and a station that withdraws a pass are all the normal cycle. |

Dropping only the refused changes from a decision is wrong. A refused cancellation leaves a radio busy that another booking counted on,
and a refused booking has already cost the pass that made room for it. Both are taken back together, and the stations are asked again.

## Takeover

| Option | Verdict |
|---|---|
| Compare-and-swap on the planner's sequence number in one center's log | Rejected. It is exact, but the service would die with that center. |
| Instances poll each other | Rejected: more ports and credentials, and nothing reports that all are dead. |
| Heartbeats as notices, with the term as a fencing token at the stations | Chosen. Two instances can overlap, but a station obeys one, and refuses a second pass on its antenna anyway. |

A first version stepped down when a station reported a greater term. One faulty station could then have stopped all planning, so
that answer now counts as a failure of that station alone.

## Inputs

A file that parses can still be wrong: a download that ends between two element sets, or satellites in another order. The service
compares new elements with the next day's bookings. An instance that refuses its files yields to one that does not.

Crosslinks within a plane never end, so their slots count from the start of the prediction. Predicting from the present would have shifted
every such booking every 6 hours. Predictions start at a multiple of the slot period.

## The demo

It first kept `plan expedite` beside the service. That search ran before the failed station was detected, and put the target's first
pass on it. The burn ran after 5 h 55 min instead of a predicted 2 h 32 min (one run). The demo now gives the burn a time, and leaves the
passes to the service, which plans again after each miss.

## Beside release 10e8ad4

A test runs the service while one center, every satellite and a client are on that release. They store its notices, restart with them, and execute
burns. The old gateway's station stays `unknown`, so it keeps its passes. Three things need the documented order, centers and clients first. A current
client cannot log at an old center. A pass that an old client adds is no request, so the service may cancel it. And that client numbers its change
above the notices, so a full share would then evict the earlier notices first.

## A day on real orbits

82 processes flew 31 hours of a fleet of real orbits at speed 240, with the rebooking that preceded the [hourly reserve](rebooking.md#the-reserve-was-never-there).

| Step | Result |
|---|---|
| New elements, about 1 s and then 8 s off | 1 and then 0 of the next day's 191 ground passes moved |
| `plan outage` of Svalbard for 12 hours | Its 29 passes were gone at the next look, 26 minutes later |
| A burn due in 3 hours, forecast at 0% | Extra passes took it to 100%, and it ran |
| A burn due in 40 minutes | The metrics went from at risk to overdue to missed |
| The active instance killed | The standby took over after 34 minutes; at this speed the lease lasts 32 |
| A second station's gateway killed | Its passes moved, and a burn due in 6 hours ran |
| A pass cancelled and added in Python | `cancelled`, then `booked` |
| Renewal | The plan still reached 82 hours ahead at the end |

## Behavior under failures

| Failure | Effect |
|---|---|
| The active instance dies or hangs | Its lease expires within 10 minutes, and a standby takes over within 3 more. On a fast clock, the lease lasts at least 8 s of wall time. |
| It dies after a station has accepted a change, and before that is logged | Its successor sends every station the logged plan. |
| Two instances consider themselves active | Stations obey the one that took over last. |
| The active instance refuses its input files | It yields to a standby whose files are valid. Without any valid files it still applies outages and requests. |
| A station's endpoint does not answer | Nothing new is booked there. Its passes can still leave the plan, and it gets its schedule once it answers. |
| A station refuses passes | The service asks again after 15 minutes, and renews any 12 hours that have less than three quarters of their ground passes. |
| The profile's center is down | Changes are logged at another. |
| The gateways that answer lack a logged change | The service keeps it, and logs it again at the center that it uses. |
| No instance runs | The fleet flies the last plan. `OrbitalPlanEnding` fires two days before its end, or before a day without passes. |

In format 4 the service reads only the open commands and the recent plan changes, at its start and once a day.
