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
| Annealing with any crosslink too | 1.00 / 1.53 | 1.77 / 2.82 | 2.41 / 4.93 |

These figures assume that the fast path is open from second 0. The gain over the prototype was not split between the fast path
and the search.

- The ground-only p99 is 9% better, not 10%. The goal equals the lower bound there: the target sees no station for hours.
- An integer program (HiGHS), restricted to the fast path and to votes that return within one pass, beat none of the 900 results
  by 5 minutes. So the gap to the bound is mostly passes that need the same antenna.
- 200,000 moves per chain instead of 30,000 left the mean of 40 commands unchanged on two fleets. On the polar fleet it fell from
  3.90 to 3.78 h, so the default does miss a step now and then. It would take 4 times the CPU time.
- **Crosslinks** halve the wait, since one antenna then collects two votes, and a relay reaches a target far from all stations.
  That row assumes that satellites answer crosslinks of which they have not heard; the product does not (see below). They are off by
  default, because a ground pass needs only the station to know.

## Misses

The fewest passes leave no slack, so any missed pass makes the command late. A greedy step therefore adds backups, judged on 400
trials that share their random numbers. On the ground-only fleet that doubles the bookings, from 8 to 17. The printed probability
comes from 2,000 other trials, so that the choice does not bias it.

The gain of a pass was first the delay without that pass alone. With a backup beside it, both showed a gain of 0 although together
they saved 2 h 24 min. Now the backups are set aside first.

## Why the demo's burn often gained nothing

About half of the demo's runs executed the burn after 4 h 50 min instead of 1 h 35 min. The target sees no station from 4:39 to
7:55 mission time. A proof by then needs the votes of planned passes that end at 3:05, and the burn is submitted at 3:00. At
speed 240 those 5 minutes are 1.25 s, for two receipts, an anchor, a block and its endorsement.

The hours until on board, by the model, on six optimized schedules. Without extra passes they are 4.9 in every case.

| The block exists at | Ground passes only | With announced crosslinks (**chosen** for the demo) |
|---|---|---|
| 3:01 | 1.5 to 1.6 on five, no gain on one | 1.5 to 1.7 |
| 3:03 | the same | |
| 3:05 | at most 5 minutes gained on all six | 1.7 to 2.4 |
| 3:15 | | 2.4 to 2.6 |

- **Announced crosslinks.** The first argument against crosslinks was that the pass which announces one would have brought the block
  anyway. That is wrong for the proof, which exists hours later. The replay now floods the plan change from the end of the lead
  time, and a booked crosslink occurs only if both satellites have it one margin before its start. So the search also books the
  passes that announce it. The link emulator does not check this condition; a test of the model does.
- **A margin for the clock speed.** The margin of 60 s is 0.25 s at speed 240. In run 7 the block existed 38 s before such a
  pass ended, and the pass returned no fast vote. For a logged command the margin now grows by 0.5 s of wall
  time. Alone, that would only predict "no gain" more often. Run 4 probably lost this race, but it has no trace and did not recur.
- **Wrong guess: a closed fast path.** `is_fast_path_open` was true at the booking in every traced run, from run 7 on.
- **Wrong guess: the lead time.** On run 6's schedule, a lead of 30 minutes at 3:02 kept the gain, and one of 12 minutes at 3:05 had none.
- **Not tried:** another target, submission time or speed. Each would hide a step that operators meet too.

Offline and without `--crosslinks` nothing changes: three reports were equal byte for byte before and after.

Every run, in hours and minutes after the submission. Runs 1 to 3 had 32 idle cores, and runs 5 to 13 shared them with other jobs.
The change applies from run 8.

| Run | Entries/s per center | Votes read at | Extra passes | Predicted | Root proof | Executed |
|---|---|---|---|---|---|---|
| 1 | 20,000 | | 15 | 1:38 | 1:38 | 1:37 |
| 2 | 20,000 | | 21 | 1:35 | 1:34 | 1:34 |
| 3 | 20,000 | | 1 | 4:51 | 2:33 | 4:50 |
| 4 | 20,000 | | | a gain | | about 4:50 |
| 5, debug build | 50 | | 0 | 4:56 | 2:40 | not recorded |
| 6, receipts took 2.4 s | 20,000 | | 1 | 4:56 | 5:42 | 5:52 |
| 7 | 5,000 | 260 s | 1 | 4:56 | 2:59 | 4:57 |
| 8 | 20,000 | 154 s | 21 | 2:26 | 1:59 | 2:25 |
| 9 | 20,000 | 318 s | 18 | 2:34 | 2:22 | 2:34 |
| 10 | 20,000 | 262 s | 13 | 2:34 | 2:28 | 4:02 |
| 11 | 20,000 | 240 s | 14 | 2:26 | 1:49 | 2:26 |
| 12 | 20,000 | 122 s | 21 | 2:26 | 1:35 | 1:35 |
| 13 | 20,000 | 185 s | 18 | 1:35 | 1:35 | 1:35 |

In run 10 the proof came 7 minutes after the vote of the satellite that was to relay it, so probably at the end of that pass. Why it
was that late is open. The trials model missed passes but no delays, so the printed probability does not cover this case.
