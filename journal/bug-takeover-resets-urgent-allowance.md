# A planner instance that took over got a new allowance of urgent passes

**Found by** a review. After a takeover or a restart, the service could book up to `urgent_passes_per_day` further passes on the same day.

**Cause.** Only an instance's memory said why it had booked a pass. Its successor counted none as urgent, and charged them all to the budget, which it then restored by cancelling ordinary passes.

| Option | Assessment |
|---|---|
| Count the passes above the budget as urgent | Operators' past bookings and a lowered budget look the same. A wrong guess makes a burn miss its time, which is worse than extra passes |
| List them in the heartbeat | Clients and standbys of 59c83e23 would decode no heartbeat |
| A notice for each such decision, which nodes keep for a day | Dozens, in the share that operators need for outages |
| **A notice that nodes keep for 5 minutes** | Chosen, and the only one built |

**Fix.** The service logs that notice before the differences that book the passes. Every instance already follows the logs, so it takes the notices from there whether or not they have expired.

**What remains.** A new process does not count the passes of a log while its center and its mirrors are unreachable, nor those that 59c83e23 has booked.

**Cost.** One more plan change per urgent decision. It is a new kind of notice, which earlier releases store and ignore.

**Tests.** `keep_allowance_of_urgent_passes_through_takeover`, and `keep_allowance_of_urgent_passes_through_restart` on real processes.
