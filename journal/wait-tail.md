# Where the slowest burns wait

## Problem

With [one sweep](endorsed-rulings.md) and [booked uplinks](second-leg.md), five of the six p99 targets under combined faults were still missed. The proofs are within 2% of what the
flown passes allow, so the rest is in the choice of passes.

## The slowest 1%

A model with transfers in steps of 10 s flew the planner on the three fleets, 6 seeds each. Its p99 waits were within 0.07 h of the simulator's on other seeds for the proof, and within 0.35 h until on board.
We listed the 24 slowest of each fleet's 1,800 burns, with every pass that had failed.

| Wait | Why they were last |
|---|---|
| Proof, no crosslinks | 8 of 24 were for a dead satellite. The planner ignored such commands, although they are 6% of all. Most others lost several of their last votes |
| Proof, inclined | 11 were submitted within 2 hours of the start of a station's silence. Most others lost two or more votes in their last 40 minutes |
| Proof, polar | 14 were submitted within about 2 hours of that start. Their sweeps flew 24 to 38 passes for 21 votes, since the remaining stations see the same satellites again |
| On board | Mostly one missed uplink without a backup, before a gap of 1.5 to 4 hours. On the polar fleet, 12 of 24 fell in the silence or the 2 hours before it |

## What each change gains

Each run drew all settings at random, and a regression with a term per scenario gave the effect of each alone: three series of 432, 360 and 203 runs. The measure is the
mean of a run's second to eighth longest wait. A cell is the mean over the fleets, with a standard error of 0.4 to 0.8%.

| Setting | Proof | On board | Changed bookings | Chosen |
|---|---|---|---|---|
| The weight of an open command's proof 20, 50 | −1.3% | +1.4% | +7% | 45 |
| The weight of possible submissions 1, 6 | −3.0% | +0.3% | 0% | 4.5 |
| The exponent of the proof's wait 20, 40 | −3.5% | +2.3% | +11% | 36 |
| It applies up to 1.07, 1.12 usual sweeps | −1.1% | +0.9% | +12% | 1.1 |
| The usual sweep 0.97, 1.01 ideal ones | +0.6% | −3.7% | −10% | 0.985 |
| A long second leg costs a step of 60, 180 | +1.9% | −2.1% | +17% | 140 |
| It is long from 0.7, 0.9 sweeps | −1.8% | +1.9% | −8% | 0.85; 1 without crosslinks |
| Any second leg costs 1.5, 6 per sweep | −0.3% | −1.6% | +7% | 5 |
| The price of the last ground pass 25, 70 | −0.7% | −0.7% | 0% | 55 |
| A search changes 1.1, 1.6 trips | −1.1% | −1.3% | −4% | 1.5 |
| Crowding at one station costs 2, 32 | −1.1% | −0.5% | −2% | 16 |
| Lost votes count in the last 0.35, 0.7 of a sweep | −0.7% | +0.7% | +11% | 0.5 |

Commands of a silent target now count for their proof, and its probe is due at once. Together they took the ground-only fleet's proof from 2.81 to 2.78 h in 10 paired runs, and left its uplink as it was.

**Most settings only trade the proof against the uplink.** Just the longer search, the price and the crowding gain on both.

## What did not help

| Design | Result |
|---|---|
| A cost for each period in which a satellite has neither an exchange nor a bookable ground pass, so that a crosslink keeps it reachable | +0.1% and +0.4% from a weight of 2 to 30. Such periods are rare unless a station is silent, and then no crosslink can be announced |
| Seven times the moves, at ten times the temperature | Ground-only, 4 runs: proof 2.80 to 2.81 h, on board 5.19 to 5.14 h, twice the changes |
| A move that books a missing vote just before a command's proof | Less gain per move than the random ones. Under 0.1% of all moves improve a schedule |
| Taking a pass for lost after 1 minute, not 3 | 0.0% and −0.1% |
| Weighting the reserve of the next hour more | −0.1% and +0.7% |
| Four days, not two, for a satellite to regain its passes | 0.0% and +0.1% |

Carriers over two crosslinks were not built: the late uplinks were misses, and their targets had no contact in which to learn of another crosslink.
Nor was a cost that knows the replacements of the last votes. The share of a sweep that counts as irreplaceable stands for it, and doubling that share changes under 1%.

## Result

p99 hours until the proof and until on board. No setting was chosen on these seeds. Bold figures miss their target.

| | Inclined | Polar | Ground-only |
|---|---|---|---|
| Before, 3 runs of the simulator on other seeds | 2.11, 3.60 | 2.63, 5.18 | 2.86, 5.31 |
| After, 10 runs of the model | 2.06, 3.56 | 2.46, 4.77 | 2.78, 5.52 |
| After, 5 runs of the simulator | **2.02**, **3.49** | **2.48**, **4.76** | **2.74**, **5.83** |
| Target | 2.00, 3.47 | 2.45, 4.13 | 2.70, 5.58 |
| [Bound](second-leg.md#result) | 1.30, 1.84 | 1.42, 2.54 | 2.14, 4.67 |
| A center is down for 24 h, 1 run | **3.59**, 4.44 | **4.01**, 5.24 | 5.12, 6.71 |
| The same with release a96668e5, in two phases | 3.57, 5.08 | 3.91, 6.52 | 5.25, 8.08 |

While an endorser is down, the proof takes two sweeps over a plan that was optimized for one, and its p99 is up to 3% above that of the earlier release. Bookings change about 1.4 times as often as before.

## What stands in the way

**The budget, and the lead time.** Without crosslinks a sweep uses 21.5 passes on average for its 21 votes, and the fleet flies 2.1% more than planned of the 3% that it may. So the median, 2.42 h, is
what the rate of passes allows. A vote that fails in the last 20 minutes cannot be replaced, and each costs 8 minutes. The p99 is 0.36 h above the median, or nearly three such votes.
The bound knows every miss, and may fly 21 passes at one instant.

On the polar fleet, two stations have 55% of the opportunities. Without the busiest, 11% of the time is over 2 hours before a satellite's next ground pass, instead of 2%.
A station's silence covers 15% of the commands, so its geometry sets the p99.
