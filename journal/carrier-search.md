# A search for carriers, which is not in use

## Problem

On the polar fleet a burn's p99 wait until on board was 4.8 to 5.0 h, with a target of 4.13 h and a bound of 2.54 h. [Earlier tuning](wait-tail.md) had only traded it against the proof.

We listed the 50 slowest of 1,700 burns in a [model](fewer-plan-changes.md), each with its target's passes and unused opportunities. About half had one missed uplink and no backup, and a third no miss of the target's own at all. Two faults showed:

- **The search hardly found carriers.** A polar satellite has 15 crosslink slots an hour. A move chose among the first 16 after the proof, whether or not the peer would have the proof.
- **A backup depended on the uplink that it backed.** The cost took a crosslink for an independent backup, although its satellite could learn of it only in the uplink that had failed.

## What each change gains

Four series of 96 to 144 runs under combined faults drew each setting from two values, and a regression with a term per scenario gave the effect of each alone. The measure is the mean of a run's second to eighth longest wait.
The standard error is 0.8% for the proof and 1.3% until on board, so most rows alone are weak evidence. They are for the polar fleet, or with a star for it and the inclined one.

| Setting | Proof | On board | Changed bookings | In the commit |
|---|---|---|---|---|
| A move that books a crosslink with a peer that will have the proof | +0.9% | −3.8% | +2% | yes |
| A crosslink is no backup of the uplink that announces it | −0.7% | −1.2% | −8% | yes |
| A distant crosslink's change costs 3.3, 0.7 per sweep* | −1.2% | −1.9% | +18% | 0.7 |
| Any second leg costs 5, 10 per sweep* | −0.4% | −2.1% | +1% | 10 |
| A review makes 2.4 times the moves | −2.2% | −1.9% | −3% | twice; the planner's CPU time rises by about 70% |
| The price of the last crosslink 18, 30 | −1.7% | −0.1% | −2% | 30 |
| The usual sweep is 5% longer* | +2.6% | −2.2% | −11% | no: a trade |

## Why it is not in use

The commit "Search for carriers of a burn directly, and price crosslinks' changes apart" has the settings of the last column, and a price of 80 for the last ground pass. A later commit removes it.
It passed the planner's tests on real processes, and failed two others. Known commands of a down target got their proofs 1.9% sooner than unknown ones, where 3% are required, and the small test fleet made 3.05 changes per pass.
No time remained to find out why, or to simulate it. The gains in the table were chosen from the same runs, so they overstate the sum, which was not measured against the old planner.

## What did not help

| Design | Proof | On board |
|---|---|---|
| **Backups as options:** a carrier that can still be cancelled after the first uplink has its price refunded (two series) | −1.1%, −0.4% | +0.1%, +0.3% |
| Twice the risk of each uplink, which buys more backups | +1.6% | +2.5% |
| A long leg costs 300, not 140 | +1.7% | +0.8% |
| An overdue leg costs five times as much | +1.3% | −1.0% |
| A probe displaces no pass of a command's target | +1.5% | −0.8% |
| A move that refills the vote which an uplink's move has freed | −0.4% | −1.1% |
| Four times the temperature* | +0.2% | +0.5% |

These were constants or a few lines in the model's copy of the planner, and have no commit.

**Wrong guess: the planner buys too few backups.** Every way of buying more of them left the tail as long or longer.

## What stands in the way

The [result](fewer-plan-changes.md#result) misses the polar target. The budget gives a sweep 21 passes in 1.9 h, so an uplink is free only if it is also its target's next vote, up to 3.8 h after the submission.
If that fails, the next ground pass is an orbit later, and the target cannot learn of a crosslink. A backup must therefore be booked in advance, and the fleet has about one crosslink per burn for votes and backups together.
The bound knows every miss, and has every radio free.
