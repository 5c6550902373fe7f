# Choosing a schedule for voting

## Problem

The simulated wait equals the floor of the contact plan, so only the plan could give more. A conventional schedule books a
fifth of the ground passes without regard to voting. A prototype that annealed on full replays of the protocol took 10 minutes,
sometimes ended infeasible, and reached a p99 of 3.2, 3.3 and 3.8 h on three fleets of 31 satellites: *inclined*, *polar* and
*ground-only*. The goal was 0.50, 0.50 and 0.62 of the baseline's two-phase floor, and 0.58, 0.58 and 0.75 with 5% of the passes
missed, in under 2 minutes.

## Methods

A move in the prototype costs many replays. The *coverage* replaces them: for a target wait, an array counts per minute of
submission the satellites that cannot vote in time, and a pass changes one range of it. That gives about a million moves per
second and core. The target follows the schedule down during the search.

p99 hours, as planned / with misses (300 trials), for commands in the first 80 of 96 hours. One chain of 15 million moves,
one run each; runs differ by about 0.03 h.

| Method | Inclined | Polar | Ground-only | CPU s |
|---|---|---|---|---|
| The prototype (one trial with misses) | 3.2 / 3.9 | 3.3 / 3.9 | 3.8 / 5.2 | 600 |
| Coverage as planned only, annealed | 2.34 / 3.83 | 2.73 / 4.28 | 3.55 / 5.46 | 10 to 20 |
| Plus two terms for misses, annealed (**chosen**) | 2.45 / 3.72 | 2.85 / 4.19 | 3.79 / 5.34 | 19 to 30 |
| The same by hill climbing | 2.48 / 3.77 | 3.04 / 4.20 | 3.71 / 5.40 | 18 to 33 |
| The same, annealed, then 1,024 bit-parallel trials as the objective | 2.54 / 3.72 | 2.96 / 4.16 | 3.76 / 5.32 | 81 to 100 |
| Lower bound, as planned | 1.90 | 2.05 | 3.22 | |

- **The terms for misses.** A Chernoff bound on losing the fast quorum took the inclined fleet from 3.83 to 3.78, and ten times
  its weight gained nothing. With misses the tail is made of commands that fall back to two phases, so a second term for the
  two-phase quorum took it to 3.72.
- **Wrong guess: exact trials would find 5% more.** They follow both voting paths and the correlation of a relayed vote with its
  ground pass, with one trial per bit and common random numbers. Ten settings gave 3.72 to 3.81. The commit "Add a prototype of
  the pass optimizer" has the code.
- **More moves.** 2, 15 and 60 million gave 3.77, 3.72 and 3.74. So more cores do not run one longer search. Each runs its own
  weights, whose best value depends on the fleet, and exact replays choose among the results.
- **Feasibility.** Pass counts have prices and a growing penalty, because a crosslink can hardly move while all radios are at
  their budget. Half a million moves ended with wrong counts. A dynamic program per satellite now repairs what remains, and also
  a baseline whose passes are no longer offered.

## The bound, and why misses cost so much

A fast certificate needs 28 passes within the wait, and the budget fixes the passes per hour. The ground-only result is within
12% of that count. With crosslinks it is 26% to 35% above, but that bound is loose: it has to allow two phases in 26 passes.

The same count explains the missed goal on the ground-only fleet. 0.75 of its floor is 4.8 h, which holds about 39 passes, so 23
satellites have just one. Four of those are missed 2.6% of the time, and two phases need about 41 passes. A p99 over many trials
is therefore above 4.8 h. Single trials range from 0.65 to 0.88.

## The start and the end of a plan

The first simulation of an optimized plan had a p99 of 3.55 h against a floor of 2.31 h. Gateways endorse only after a quorum has
certified their start, so the 2% of commands in the first sweep needed two phases, which the optimizer had neglected. A term that
fits two phases into the target at the start brought the p99 to 2.41 h, and costs the other commands about 2%.
`--running-fleet` turns it off. `expedite` was over 5 minutes early for 3% to 6% of the commands until it made the same assumption.

The benchmark submits only in the first 80 hours. `--last-submit-s 288000` moves passes there, and meets two more goals:

| Median ratio with misses | Inclined | Polar | Ground-only |
|---|---|---|---|
| The whole plan counts (**default**) | 0.592 | 0.582 | 0.787 |
| Only the first 80 hours count | 0.566 | 0.556 | 0.772 |

It is not the default, because it takes those passes from the last hours, which an operator also flies. Even within the
benchmark, the inclined fleet's p99 wait until on board rises from 5.04 to 6.13 h.

## One sweep of 21

Witness votes removed the cold start and the term for a second quorum. Two terms were added. The *trip* is a coverage of nearly
all satellites, because any can be the target. *Crowding* counts the pairs of passes within 90 minutes at one station; six more
coverages, one without each station, would have tripled the cost of a move. p99 hours of the model, one chain of 25 s each:

| Terms | Inclined: planned / misses / station lost / on board | Polar | Ground-only |
|---|---|---|---|
| As planned only | 1.75 / 2.58 / 3.34 / 5.96 | 1.94 / 2.69 / 4.16 / 6.50 | 2.74 / 3.65 / 4.40 / 7.91 |
| Plus misses | 1.76 / 2.23 / 3.44 / 4.75 | 1.97 / 2.53 / 4.12 / 5.33 | |
| Plus the trip | 1.77 / 2.17 / 3.00 / 4.55 | 1.97 / 2.43 / 4.19 / 5.13 | 2.73 / 3.13 / - / 6.99 |
| Plus crowding (**chosen**) | 1.79 / 2.18 / 2.59 / 4.89 | 1.94 / 2.44 / 3.36 / 5.11 | 2.77 / 3.16 / 3.78 / 7.18 |
| Four times the crowding | 1.80 / 2.22 / 2.51 / 4.59 | 2.02 / 2.50 / 3.38 / 5.21 | 2.74 / 3.16 / 3.76 / 7.62 |

At first the ground-only fleet got its baseline back. Without a station, the last commands outlasted the plan, and that infinite
p99 outweighed the rest of the score. The figure now counts the first three quarters of the submissions.

New elements shift every pass by about a second, so no booking was an opportunity any more, and the search started from nothing: it
moved 137 of the next day's 187 ground passes on a fleet of real orbits. Bookings are now matched by overlap, and a move is refused
once 7% of the first day has changed: 13 of 193.

## Slack for a lost station

**Wrong guess: crowding is a cheap substitute for a coverage per station.** Without rebooking, combined faults took the polar fleet to
3.67 h. Equal shares do not help if the other stations see the same satellites. The coverage now has a case without each station. The cases
share one target wait, so the worst station gets the effort, and their cells of 4 minutes keep the cost low. It replaces crowding.

p99 hours of the model, as planned / under combined faults (120 seeds, none of them in the reported tables), one chain:

| Terms | Inclined | Polar | Ground-only | 70 degrees |
|---|---|---|---|---|
| Crowding | 1.77 / 3.16 | 1.95 / 3.67 | 2.68 / 4.15 | 1.93 / 3.67 |
| A case per station, with three spare votes (**chosen**) | 1.80 / 3.02 | 1.98 / 3.40 | 2.77 / 3.91 | 1.97 / 3.32 |
| The same with 2.5 times the weight as planned | 1.78 / 2.98 | 1.96 / 3.52 | | |

The slack costs 1% to 3% as planned. The chains use different weights, and replays with a lost station and missed passes choose among them.
About twenty other settings gave 3.44 to 3.60 h on the polar fleet: two to six spare votes, a fifth to six times the weight, the Chernoff bound
in each case, finer cells and other temperatures. Without its northernmost station, that fleet at times sees only about ten satellites in two hours.
