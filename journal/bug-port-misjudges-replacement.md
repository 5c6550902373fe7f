# A mission gate's port misjudged three states of a replacement

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without a WAN, "heater off" ran before a replacement that a stopped center had logged | `replaced` without a known decision counted as the group's end | The port waits until that center is read | `repeat_no_successor_of_a_command_that_may_have_succeeded` |
| A packet that arrived just after a replaced burn's window ran first | No expired command was a predecessor | A burn is one until it has left the port | `follow_expired_burn_that_is_still_in_the_port` |
| A cancelled, unapproved replacement made the gate drop the approved burn | Any member with one signature superseded a packet | Only an approved one that is not cancelled does | `repeat_packet_unless_its_replacement_is_approved_and_uncancelled` |

The port's model found none of them: it supplies the views itself, and drew no packet in the second's short interval. Two of the tester's scripts expected a run that is now rightly delayed, and were adapted: one restarts the center, and one times the replacement inside the packet's window.

**Cost.** A packet that follows an expired burn is issued twice, and waits up to 10 minutes for that.

**Open.** If the old burn is also cancelled or has expired, nothing shows that a stopped center without a mirror has a replacement, and later packets can overtake it. Waiting for every center would stop each port at each cancellation during any outage.
