# A center took a third of its load at 3 to 4 ms between validators

**Found by** an independent tester (a model), on real processes with one client and 1,000 entries of 10 kB per second. It was a regression since a96668e5.

**Causes.** The test of [the first fix](bug-send-window.md) sent only to a follower. On virtual time, the leader as the only origin committed 126 to 203 of 1,000 at six of seven delays from 3 to 9 ms.

1. Below 128 KiB per block, the leader proposes one block at a time, so a submission also waits for the block in flight. That makes the latency 1.6 to 1.75 times the unloaded one, and a *larger* window lowers it.
   The target was 1.5 times, and 1.125 times at the leader. The earlier target of 30 ms had covered that at 3 to 4 ms; the present 20 ms do not.
2. A window measured the unloaded latency again at exactly 32 KiB. Since its minimum grows with the latency, it never got there above 24 ms.

**Fix.** A validator that sends most of the center's weight aims at twice the unloaded latency, and gets no additive increase while it is late. A window measures at its current minimum.

| Tried, on virtual time | Runs of the leader at 2 to 9 ms that commit over 900 of 1,000 |
|---|---|
| Before | 1 of 16 |
| Only the second cause | 6 of 16 |
| That, and shrinking to the minimum after four late rounds | 4 of 16 |
| No lower factor for the leader's unloaded latency | 11 of 16, and a command took 62 ms under overload, against a limit of 50 |
| Twice the unloaded latency, at 3 to 20 ms, leader and follower | 54 of 56 |
| **Also no increase while late** | 69 of 70, and the other 885 |

With the increase, a window could still settle just above its minimum.

| Real processes at 3 ms, on an idle machine | Entries/s |
|---|---|
| 9ba1fb51 | 474, 460, 510 |
| Twice the unloaded latency | **380**, 983, 996 |
| The fix | 955, 954, 982, 985, 959, and 778 while the host took CPU time |

**Cost.** On a slow network, the main origin's own queue may delay a command by one unloaded latency instead of a half. The workloads `saturation` and `capped` were not run again.

**Tests.** `open_window_of_the_only_origin` and `open_window_although_unloaded_latency_is_far_above_target_latency`.
