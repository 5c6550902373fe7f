# A planner instance that takes over gets a new allowance of urgent passes

**Found by** a review. **It is open.** After a takeover or a restart, the service can book up to `urgent_passes_per_day` further passes on the same day.

**Cause.** Only an instance's memory says why it booked a pass. Its successor counts none as urgent, and charges them all to the budget, which it then restores by cancelling ordinary passes.

| Option, none built | Assessment |
|---|---|
| Count the passes above the budget as urgent | Operators' past bookings and a lowered budget look the same. A wrong guess makes a burn miss its time, which is worse than extra passes |
| List them in the heartbeat | Clients and standbys of 59c83e23 would decode no heartbeat, and it expires after 10 minutes |
| A notice for each such decision | Dozens a day, in the share that operators need for outages |

**Test.** `keep_allowance_of_urgent_passes_through_takeover` is expected to fail.
