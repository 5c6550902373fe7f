# A distant change costs more

## Problem

The planner made six or more bookings and cancellations per flown pass at 648 satellites, and three at 31. Each is a request to a station, and plan changes were 62 of the 102 kB of messages in the passes around p99.
Three quarters of the changes undid each other, and most of those concerned a pass that was hours away.

## Decision

A change costs more the later its pass starts, and the more commands are open.
