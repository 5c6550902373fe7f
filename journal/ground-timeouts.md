# Timeouts of the ground core

## Problem

Four demands pull against each other: failover in 60 ms after a kill and 250 ms after a pause; no view changes merely because
the machine is busy; no timers when idle, since the core also runs through simulated weeks; and a slow or censoring leader must go.

## Decisions

**A kill needs no timeout.** The kernel closes the leader's sockets, and members complain at once. After `2n` views without
a commit the hint is ignored, because one-way links could otherwise spin the view at network speed.

**A probe replaces heartbeats.** Clients send to the leader, so when it pauses its followers may have no pending work and
no reason to suspect it. Heartbeats would solve that, but never stop. Instead each commit arms one timer: after half a
timeout a follower asks the leader, and an answer ends the timer. Under load it never fires. A peer's complaint arms it too.

**150 ms.** A pause costs the timeout, plus the new leader's wait for the missing report (an eighth of the doubled timeout,
37 ms), plus one sync. That is the largest round value that leaves room under 250 ms.

**Complaints are withdrawn.** With permanent complaints, three unrelated delays hours apart add up to a view change.

**Backoff only on view changes.** Raising the timeout with the observed latency would avoid the first view change on a slow
machine, but lets a slow leader raise its own deadline. Instead a member discounts its *own* slowness: a late timer or an
unfinished sync extends the wait. Test: `keep_view_when_whole_machine_stalls`.

**One rule for slow and censoring leaders.** The gap between commits is easy to game with fast blocks that omit the work. The age
of the oldest pending work is not. Under overload that age is large for an honest reason, so the application counts from
the last full block.

## A bug that the simulation found

A member complains while more than `f` others do, and withdraws when they do. With the count just at the threshold, echoes of a
complaint and of its withdrawal chased each other, and each produced `n` more: millions of messages within two virtual
seconds (3 of 4,000 seeds). A complaint now lasts at least a quarter of the base timeout.

## Measured

Real processes on 32 cores, six runs of `failover.toml` (100,000 entries/s), three of them with an earlier signature verifier:

| Fault | Longest gap between receipts |
|---|---|
| kill | 18 to 27 ms |
| pause | 116 to 122 ms |
| isolation | 110 to 125 ms, and once 189 ms |

The gap is shorter than the timeout, probably because clients that move to another validator collect receipts for entries
committed before the fault. The slowest single submission is the stricter figure: 223 to 235 ms, and 361 ms in the run with
the 189 ms gap.

With the whole center and its clients on 2 cores at 20,000 entries/s for 15 s, five of six runs ended in view 1 and one in
view 2. One of six runs on 32 cores also ended in view 2, with no submission slower than 15 ms; the likely cause of both is the
start. In 18 later runs that logged it, all 5 view changes came before the first entry.

A real censoring leader (`harness/byzantine-validator`) was replaced after 1.3 s; the rule predicts 1.275 s.
