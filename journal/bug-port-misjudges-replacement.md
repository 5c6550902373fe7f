# A mission gate's port misjudged three states of a replacement

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without a WAN, "heater off" ran before a replacement that a stopped center had logged | `replaced` without a known decision counted as the group's end | The port waits until that center is read | `repeat_no_successor_of_a_command_that_may_have_succeeded` |
| A packet that arrived just after a replaced burn's window ran first | No expired command was a predecessor | It is one while the last read has shown an open member of its group | `follow_expired_command_only_while_its_group_has_an_open_member` |
| A cancelled, unapproved replacement made the gate drop the approved burn | Any member with one signature superseded a packet | Only an approved one without a cancellation does, or an approved selection | `repeat_packet_unless_its_replacement_is_approved_and_uncancelled` |

The port's model found none of them: it supplies the views itself, and drew no packet in the second's short interval. Two of the tester's scripts expected a run that is now rightly delayed, and were adapted: one restarts the center, and one times the replacement inside the packet's window.

A second tester broke my first fix of the third row twice. It waited for the outcome `cancelled`, which a blocked replacement never gets, and it ignored selections, so that a packet ran after `select --none`.
My first fix of the second row followed every expired burn, which halted a restarted port during the outage of another center.

**Cost.** A packet that follows such an expired burn is issued twice, and waits up to 10 minutes for that.

**Open.** If the old burn is also cancelled or has expired, nothing shows that a stopped center without a mirror has a replacement, and later packets can overtake it. Waiting for every center would stop each port at each cancellation during any outage.
The second row remains before the first read after a start, and for a burn behind an older open command, since the gate reads only the head of a port.
A selection that is signed while the gate repeats its packet does not end the repetition, since `select` looks for one only before it signs.
