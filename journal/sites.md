# Several sites and antennas per center

## Problem

A center had one station with one antenna. 648 satellites need about 4,600 passes a day, and six such stations serve at most 960.

## Options

| Option | Verdict |
|---|---|
| Each site is a node of the plan, and a registry extension maps it to its center | Rejected, although [format 4](format-4.md) sketched it. Satellites would need the map to choose keys and routes, each new antenna would be a governance operation, and a plan with overlapping passes of one center would still need a meaning |
| A site field in each contact | Rejected. It changes the plan's digest and every difference, and satellites would receive bytes that they never use |
| Contacts name the center. Files and predictions carry the sites beside them | Chosen. No node, message or format changes |

The antennas of a site are interchangeable, and passes are intervals. So a schedule is feasible exactly if no instant has more passes than antennas, and
nothing has to assign them. A pass that was booked from an earlier prediction has shifted by seconds, so it takes the site of the closest pass that it overlaps.
Without declared sites, a center has as many antennas as its operator's plan uses at once.

One gateway serves all antennas: it merges its modems' carriers. A second gateway per center would have needed its own key, votes and outbox.

A center with one silent site is heard all the time, so its health says nothing. `assess_sites` applies the rules for a station to each site.

## Numbers for several generations

A satellite's number is never reused, since an order names its target only by it. The sketch gave satellites 2000 and above, but a released fleet may
have a center 2001, so they continue at 10001. Much code relies on a satellite sorting before a center: the ends of a pass, and ranges of nodes.
`NodeId` therefore orders itself that way, which leaves the order of all existing numbers unchanged.
