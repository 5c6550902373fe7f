# The second leg, and a cost that a move updates

## Problem

With one sweep, a burn under combined faults had its proof after 2.0 to 2.9 h at p99, and was on board only after 4.6 to 6.4 h. [Rebooking](rebooking.md) knew the open commands,
but its steep cost began only after a whole cycle of the fleet. Its first regression had shown that a lower start buys the uplink with the proof.

Each move also scanned every pass of the period for each of up to 64 commands. At 216 satellites a decision took up to 44 s, and a storm's 65th command was invisible.

## Where the passes came from

The old cost integrated over every submission time, including the past, in which the planner knows that most never occurred. A sweep need only start again at the *next real* command.
At 3.75 commands an hour that saves up to 16 minutes of each sweep, or a tenth of the passes. Past submissions now keep their full weight only while no command is open.
With a constant small weight, a sparse fleet postponed its passes from search to search, and `keep_minimum_passes_of_working_satellites_beside_silent_ones` failed.

No gateway reports a crosslink, so every missed one was charged to the budget. A relayed vote that does not come while the relay's own does now counts as a miss.

## The cost

| Option | Verdict |
|---|---|
| Keep the scan, and search less | Not built. It leaves a few moves per pass at 648 satellites |
| A count of voters per submission and minute, as in `optimize` | Not built. A move changes hundreds of cells, and the time within a pass is lost |
| **The sorted vote times of each sweep** | A move shifts a rank by at most the number of satellites that it changes, so 16 ranks around the quorum decide. They are edited without branches, and the whole list only if the move is accepted |

Commands that are equally far share a sweep. A command's second leg is a step function of its proof's time, and is recomputed only if its target's passes change. So the search still
sees that an earlier proof catches a pass. A second voting phase ends between the two nearest sweeps of the grid. A debug assertion compares the result of every search with a new computation.

A move takes about 1.5 µs at 31 satellites. A run of 96 hours takes 10 to 19 s of CPU time instead of 86 to 121 s, with twice the searches.

## What each setting gains

A model with transfers in steps of 20 s flew the planner under combined faults on the three fleets. As [before](rebooking.md#tuning-by-regression), each run drew all settings at random, and a regression gave the effect of each alone:
four series of 69 to 90 runs. The measure is the mean of a run's longest 4% of waits. A cell is the change from the first value to the second, with a standard error of 0.5 to 1.1%.

| Setting | Proof | On board | Changed bookings |
|---|---|---|---|
| Crosslinks that deliver after the carrier's ground pass: off, on | +0.1% | −2.7% | +3% |
| Inferred misses of crosslinks: off, on | −0.8% | −2.5% | +2% |
| A missed uplink is replaced with probability 0.5, 0.95 | −1.1% | −1.6% | −16% |
| A silent node's passes count as likelier to fail: off, on | −0.1% | −2.6% | +5% |
| Past submissions weigh 0, 0.3 | −0.4% | +2.8% | −1% |
| The exponent of the proof's wait 8, 16 | −4.3% | +2.2% | +12% |
| The same 16, 32 | −0.7% | −1.2% | +6% |
| The weight of an open command's proof 2, 8 | −4.4% | +2.6% | −4% |
| A second leg is long from 0.45, 0.8 sweeps | −4.5% | −0.9% | −13% |
| Its cost 40, 200 | +2.8% | −3.1% | +23% |
| The price of the last crosslink 1, 6 | −1.1% | −4.3% | +5% |
| The cost of a change 0.1, 0.4 | −3.4% | −1.0% | −63% |
| The same 0.35, 0.9 | +0.4% | +1.1% | −41% |
| A review every 10, 5 minutes | −1.5% | −1.6% | +3% |
| Three times the moves | −0.2% | −0.3% | 0% |

- **Wrong guess: every target should get its first pass after the proof.** Most targets have just voted, so that pass is no vote, and the next commands wait for it. Half of the commands
  are on board within 0.5 to 0.9 h of their proof, and the passes go to those that would wait longest.
- **Wrong guess: cheap changes give shorter waits.** They let the annealing's noise into the plan.
- **Wrong guess: trading the times of two satellites is the missing move.** At 45% of the moves it cost 2%. It has 8%.
- **Not kept:** blaming a station 3 minutes into its second silent pass instead of at its end. It gave +0.3% and +1.4%.

Letting a target learn of a crosslink through an earlier crosslink came later. In 6 paired runs it took the polar fleet's proof from 2.56 to 2.40 h and its uplink from 4.31 to 4.23 h by that measure, and left the inclined fleet as it was.

## Result

p99 hours until the proof and until on board, under combined faults. No setting was chosen on the seeds of the second and third rows.

| | Inclined | Polar | Ground-only |
|---|---|---|---|
| Before, 6 runs of the model | 2.04, 4.58 | 2.55, 5.40 | 2.93, 6.35 |
| After, 6 other runs of the model | 2.07, 3.67 | 2.47, 4.58 | |
| After, 3 runs of the simulator | 2.11, 3.60 | 2.63, 5.18 | 2.86, 5.31 |
| Target | 2.00, 3.47 | 2.45, 4.13 | 2.70, 5.58 |
| Bound | 1.30, 1.84 | 1.42, 2.54 | 2.14, 4.67 |

**Five of the six targets are missed:** the proofs by 6 to 7%, and the uplinks with crosslinks by 4% and 25%. The p99 of three runs is their tenth longest wait, and the polar fleet's ranges from 4.6 to 5.2 h between sets of seeds.
The simulated proof is within 2% of what the flown passes allow, so the rest is in the choice of passes. The gain is in the second leg. The proof's wait has not changed beyond the noise, and without faults
it is about 5% longer with crosslinks: the saved passes went to the uplinks. Bookings change 1.4 to 2 times as often.

The proof's bound is the least wait for which the budget gives every command 21 passes, placed at any time, with every miss known. The uplink's adds the earliest arrival over all opportunities that occur, with every radio free.
Both ignore that a sweep needs 21 *different* satellites in view, so they are loose. Without any cost for the second leg, the ground-only fleet's proof still took 2.80 h.

The longest proofs are those of the two hours before a station falls silent, and those that lose one of their last votes. The longest second legs are a missed uplink before a gap of two hours.
Not tried: carriers over two crosslinks, and a sweep's cost that knows which unbooked passes could replace its last votes.

## Dry runs

A client has no opportunities, so the service logs for each satellite the uplinks that it would book. Offering the first pass after the proof would have been wrong for the reason above. The offer is the last
pass before the leg becomes long, and one more; the first passes count only against a deadline. In the model, for 1,120 commands at their submission:

| Forecast of the uplink | Mean error, inclined and ground-only | Later than the late case |
|---|---|---|
| From the plan alone | 0.74 h, 1.08 h | 4%, 7% |
| With the offers | 0.39 h, 0.65 h | 8%, 10% |

## Plan changes at 648 satellites

| Option | Verdict |
|---|---|
| The gateway sends a satellite its schedule | Rejected. It would be unsigned, so one faulty gateway could misdirect a radio |
| A Merkle tree of each change, with a leaf per satellite | Not built. It needs a new entry, and a path is as long as a small change |
| **Only the signed changes that edit the satellite's coming passes** | A decision edits few satellites, and large updates are divided by satellite |

A satellite with such a part of the plan cannot compute a voting leg, so that deadline follows the base plan.

The bytes per pass are not measured at that size: a simulated day of the storm with the planner was stopped after 526 s of CPU time, at 1 GB. In the model, the planner changed 21,500 bookings in that day, or 4.6 for each pass.
