# Extra passes for one command

## Problem

An operator with a conjunction warning could only wait. A greedy prototype with two phases and at most 24 extra ground passes
was the reference, and the goal was 10% better.

## Search

The time on board is a step function: a pass gains nothing until the proof catches an earlier pass of the target. So the search
anneals over sets of passes, with the time of the proof added to the cost as a gradient. One replay of both voting paths takes a
few microseconds and starts from any set of votes, so a live command needs no other code. A second search keeps the arrival and
minimizes the count.

p50 / p99 hours until on board, by the model, for 300 commands on each baseline:

| Method | Inclined | Polar | Ground-only |
|---|---|---|---|
| The greedy prototype, two phases | 2.8 / 5.7 | 4.5 / 8.8 | 2.8 / 5.4 |
| Annealing, both paths (**chosen**) | 2.12 / 4.02 | 3.79 / 6.91 | 2.41 / 4.93 |
| Lower bound: all free ground passes at once | 1.87 / 3.81 | 3.40 / 6.50 | 2.24 / 4.86 |
| Commands that reach that bound | 202 | 210 | 249 |
| Annealing with crosslinks too | 1.00 / 1.53 | 1.77 / 2.82 | 2.41 / 4.93 |

These figures assume that the fast path is open from second 0. The gain over the prototype was not split between the fast path
and the search.

- The ground-only p99 is 9% better, not 10%. The goal equals the lower bound there: the target sees no station for hours.
- An integer program (HiGHS), restricted to the fast path and to votes that return within one pass, beat none of the 900 results
  by 5 minutes. So the gap to the bound is mostly passes that need the same antenna.
- 200,000 moves per chain instead of 30,000 left the mean of 40 commands unchanged on two fleets. On the polar fleet it fell from
  3.90 to 3.78 h, so the default does miss a step now and then. It would take 4 times the CPU time.
- **Crosslinks** halve the wait, since one antenna then collects two votes, and a relay reaches a target far from all stations.
  They are off, because a satellite learns of a new crosslink only in a pass, and that pass would have brought the block anyway.
  A ground pass needs only the station to know.

## Misses

The fewest passes leave no slack, so any missed pass makes the command late. A greedy step therefore adds backups, judged on 400
trials that share their random numbers. On the ground-only fleet that doubles the bookings, from 8 to 17. The printed probability
comes from 2,000 other trials, so that the choice does not bias it.

The gain of a pass was first the delay without that pass alone. With a backup beside it, both showed a gain of 0 although together
they saved 2 h 24 min. Now the backups are set aside first.
