# A distant change costs more

## Problem

At 648 satellites the planner made 5 to 9 bookings and cancellations per flown pass, and 22 with a flapping center. At 31 it made 2.5 to 4.4. Each is a request to a station,
and plan changes were 62 of the 102 kB of messages in the passes around p99. The target was 2 per pass, and 75 kB.

A model flew the planner with vector clocks in steps of 10 s, and logged each change with its reason. At 648 satellites, 77% of the changes undid each other, and 88% of the undone ones
were for a pass over 2 hours away. A pass is searched about 120 times before it starts, and each search took every gain above 0.8, where a pass has a price of about 10. A storm multiplies those gains by hundreds of commands.

## Options

The model's polar fleet (6 runs, combined faults) and the first 14 hours of a storm at 648 satellites (1 run). The *forecast* is the uplink that the plan in force gives 10 minutes after a submission, minus the real one.

| Design | Polar: changes per pass; on board p99, h; forecast, h | 648 satellites |
|---|---|---|
| Before | 3.2; 4.94; −0.14 | 10.4; 3.51; −0.11 |
| Keep the search's result private, and request each change 40 minutes ahead | 1.3; 4.77; **+0.71** | 1.5; 3.45; **+1.93** |
| The same, 105 minutes ahead | 1.9; 4.73; +0.37 | |
| A change costs up to 4 more, the later its pass | 1.7; 4.87; −0.09 | 3.3; 3.73; −0.01 |
| 3, and up to 20 more | | 1.4; **4.28**; +0.02 |
| **Up to 4 more, times the root of the open commands over 15, and a second leg is long after half a sweep** | | 1.8; 3.37; −0.07 |

Private changes give slightly shorter waits, but forecasts and deadline alerts read the plan in force, and that would lack every uplink. The design is the commit "Defer each rebooking until its pass is near".
It would need signed offers for each open command.

A higher cost alone lets each second leg grow until it counts as long, which took a whole sweep. With 16 ground opportunities per sweep that is needless, so a leg is now long after 8 of them.

## What each further change gains

Changes per flown pass at 648 satellites, in one run of the model each. The center is down for 10 of every 20 minutes, for 6.5 of 14 hours. The rows are cumulative.

| Change | Everyday faults, 24 h | Flapping center |
|---|---|---|
| Before | 7.1 | |
| The cost above, with up to 5 more | 1.65 | 6.9 |
| No discount after a station's return | 1.65 | 4.4 |
| No rebooking at a station that has returned twice in 2 hours | | 4.3 |
| A search for a deadline ignores crowding, and the cost by distance has no maximum | 1.46 | 3.0 |
| After a search, each needless cancellation is restored | 1.02 | 2.5 |
| The last row, but rebooking at the flapping station | | 2.95 |

- **A search for a deadline cancelled up to 212 passes to book one.** It has no cost of waits, so each cancellation gained by less crowding. Without that term it still cancelled 92, which its random moves did not find again.
- **Wrong guess: the flapping station's own passes are the churn.** They were a tenth of it.
- **Wrong guess: the search's period, which grows while an endorser is away, is the rest.** A constant one gave 2.99 for 3.00.
- Costly cancellations made the large fleet fly 1.8% more passes. A price of 80 instead of 55 for the last spare pass took back a third of that, and lengthened the proof by 0.5%.

## Result

Release builds of `9ba1fb51` and `45e587d3` in the simulator, on seeds on which nothing was tuned. The latter also has other fixes. Each fleet's schedule was optimized once, without a time limit.
A sample is 5 runs of 300 burns under combined faults, from seed 910001 on. **The machine had time for only one sample of the new planner**, which has the seeds of the first old one.

| Before (three samples), then after | Inclined | Polar | No crosslinks |
|---|---|---|---|
| Changes per flown pass | 2.66, 2.41, 2.48; **1.19** | 3.08, 2.78, 2.87; **1.52** | 4.44, 4.48, 4.24; **1.84** |
| Flown passes per run | 1,174, 1,180, 1,183; 1,176 | 1,082, 1,085, 1,084; 1,082 | 765, 766, 766; 766 |
| Proof p99, h | 2.07, 2.01, 2.03; **2.10** | 2.68, 2.36, 2.61; **2.74** | 2.76, 2.78, 2.80; **2.81** |
| On board p99, h | 3.55, 3.31, 3.53; **3.60** | 5.11, 4.84, 4.20; **5.60** | 5.40, 5.63, 5.42; **5.51** |
| Its target | 3.47 | 4.13 | 5.45 |

| `storm.args --planner`, seeds 920001 and 920002 | Before | After |
|---|---|---|
| Changes per flown pass | 6.56, 5.39 | 1.20, 1.09 |
| Pass p99, kB | 80, 72 | 51, 51 |
| Flown passes, of 4,615 and 4,578 planned | 4,590, 4,576 | 4,665, 4,631 |
| Proof p99, h | 2.31, 2.34 | 2.33, 2.36 |
| On board p99, h | 3.54, 3.55 | 3.38, 3.41 |

Every timed burn was on time, and no run had a violation. The third seed had 8.62 changes and 117 kB before, and its new run did not end in time. On the seed of the tuning, 9.21 and 108 kB became 1.15 and 50 kB.
A flapping center had 21.9 changes in the simulator before, and was not simulated again.

**The targets for changes and bytes are met, except with a flapping center. The three targets until on board are missed, and so are both conditions:** the proof's p99 is 1 to 2% longer, and the large fleet flies 1.4% more passes, within its limit.

Until on board, the sample is 1%, 10% and 2% slower than on the same seeds before. Twelve paired runs of the model had given 0%, +1% and +3%, and no change of the proof. Four of the polar sample's slowest
burns were for one satellite within half an hour, and the old planner's samples range over 0.9 h. So one sample neither shows nor excludes a loss there.

From a conventional schedule, a test fleet of 16 satellites still makes 2.2 changes per pass, of which 1.2 remain in the final plan.
[A search for carriers](carrier-search.md) may regain the waits.

## Three paired samples

Release builds of `9ba1fb51` and `3e8a1c40`, alternately on an idle machine, on the same optimized schedules. The samples have five seeds each, from 950001, 950006 and 950011. No run had an error.

| Before; after | Inclined | Polar | No crosslinks |
|---|---|---|---|
| Changes per flown pass | 2.76, 2.90, 2.98; 1.29, 1.20, 1.23 | 3.34, 3.29, 3.09; 1.55, 1.43, 1.38 | 4.32, 3.85, 4.96; **2.05**, 1.72, 1.96 |
| Proof p99, h | 2.04, 2.08, 2.05; 2.19, 2.08, 2.04 | 2.80, 2.82, 2.53; 2.81, 2.57, 2.54 | 2.78, 2.75, 2.81; 2.85, 2.77, 2.79 |
| On board p99, h | 3.70, 3.45, 3.44; 3.66, 3.67, 3.55 | 4.66, 4.80, 4.70; 4.80, 4.77, 4.64 | 5.53, 5.35, 5.51; 5.68, 5.72, 5.62 |

The flown passes agree within 0.3%. The polar loss of the first sample was noise. **Without crosslinks the wait until on board is 2 to 7% longer in every sample,** and on inclined orbits 3 to 6% longer in two.
So half as many changes cost about 3% of that wait, on a fleet that already missed its target.

The bundled scenarios ran beside the first pair. Those of `9ba1fb51` ended after 142 s, and those of `3e8a1c40` exceeded the limit of 280 s, probably for their simulated mirrors. `large-fleet` exceeded it in both builds.
