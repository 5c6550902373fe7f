# Rebooking by the exact wait

## Problem

An optimized plan has no slack. With 5% of the passes missed, 12 hours of weather at one station, a daily restart and two dead
satellites, its p99 wait for a proof rises from 1.8 to 2.9 h on the inclined fleet, and from 1.9 to 3.5 h on the polar one. A greedy
prototype booked one pass per failure. In a best-case model, on other seeds than those below, it reached 0.29, 0.28 and 0.36 of the
baseline's two-phase floor on the inclined, polar and ground-only fleets.

## The objective

| Option | Verdict |
|---|---|
| One rule per kind of failure | Not built. It cannot weigh a target's uplink against a vote, or move a crosslink with its relay. |
| The optimizer's coverage | Not built. It counts the votes within one target wait, and after a failure the commands that matter are already past it. |
| Replays of sampled commands | Not built. Each move would cost hundreds of replays. |
| **The integral of the eighth power of the wait** | Between two exchanges a wait falls linearly, so one scan with two indexes gives it exactly, for the proof and for every target. |

The same annealer has three uses: the next hours within the budget, a deadline beside it, and an empty day for a renewal. Renewed days
have a p99 of 1.81, 1.99 and 2.71 h, against 1.78, 1.93 and 2.64 h from `optimize`.

## What each part gains

A model with instant transfers flew the machine under the faults above, for 8 seeds of 300 burns. Each row changes one setting of
the first version. A cell is the ratio, and the p99 hours until on board. Differences below 0.01 and 0.2 h are noise.

| Setting | Inclined | Polar | Ground-only | Changes in 96 h, polar |
|---|---|---|---|---|
| First version | 0.268, 4.39 | 0.260, 5.53 | 0.286, 6.49 | 699 |
| Open commands unknown | 0.276, 5.38 | 0.261, 6.22 | 0.295, 7.88 | 477 |
| Crosslinks fixed | 0.287, 4.78 | 0.279, 5.85 | the same | 694 |
| A third of the moves | 0.272, 4.51 | 0.269, 5.45 | 0.289, 6.49 | 713 |
| A third of the temperature | 0.265, 4.61 | 0.280, 5.59 | 0.293, 6.47 | 722 |
| A change costs 1 pass, not 0.4 | 0.273, 4.72 | 0.260, 5.59 | 0.291, 6.42 | 465 |
| A change costs 0.15 | 0.278, 4.69 | 0.262, 5.40 | 0.284, 6.32 | 1,311 |
| A quarter of the price for spare passes | 0.273, 4.49 | 0.267, 5.62 | 0.289, 6.49 | 869 |
| Two thirds of the period | 0.264, 4.34 | 0.269, 5.59 | 0.289, 6.29 | 580 |
| No second term for a quorum of 22 | 0.270, 4.44 | 0.259, 5.54 | 0.289, 6.53 | 719 |
| Four times the weight of open commands' uplinks | 0.281, 4.23 | 0.272, 5.44 | 0.293, 5.92 | 1,038 |

- **Open commands gain most.** No gateway reports a missed crosslink, but a command that stays open shows it.
- **Wrong guess: a spare vote would protect against late misses.** The next search replaces a miss anyway, so that term was removed.
- **Crosslinks are worth 0.02**, although a satellite must first learn of one in an earlier pass. The objective drops a crosslink
  without such a pass, and the simulator drops one that either satellite lacks.

## The polar tail

In the simulator, the polar fleet still had 0.301 and 5.8 h on seeds 1 to 5. We listed each late command with its target's passes. Most had
one missed uplink and an unused opportunity soon after: a backup gained a tenth of a cost of about 3, less than a booking cost. Others were
for a satellite that two chance misses had marked as down, and whose probe waited for a free antenna. A steep cost above the ideal wait,
probes that displace a pass, and three times the moves after news gave 0.294 and 5.15 h in the model, for twice the changes. They were not measured apart, and
were chosen on those five seeds.

A steep cost for proofs too, with or without more crowding cost and a higher price, gave 0.299 to 0.322, with more changes. The remaining long waits are
mostly commands of the hour before a polar station falls silent: two passes must fail before the station is blamed, and a crosslink cannot
replace them in time.

**The simulator did not confirm the ratio.** It gave 0.316 and 5.24 h, so the wait until on board met its goal of 5.5 h, and the ratio
missed 0.30 by more than before. The p99 is the sixteenth longest wait, and a few failed passes decide it: eight other seeds gave 0.275 and
5.53 h. Backups probably cost the proofs a little too: without faults, the three fleets have 0.313, 0.302 and 0.448 with no planner, and
0.318, 0.312 and 0.459 with it.

On two fleets that played no part in choosing the settings, one of real orbits and one at 70 degrees, the faults gave 0.252 and 0.247.

## The reserve was never there

**Wrong guess: the polar tail is geometry and late detection.** We listed the passes around each late proof again, with the free
opportunities beside them. Many were free, useful and unbooked, and the fleet was at its 3% limit. The price that should keep a reserve
applied to the spare passes at the *end* of a search's period. So each search spent them at once and cancelled passes nine hours
ahead, and the next one moved that debt on. The hourly limits then had no room when a pass failed. This is probably also why a steep cost for
proofs and a spare vote had gained nothing above.

Pricing every hour helped. A log of the spare counts then showed the same fault mirrored: a last hour without a spare pass was cheap, and
blocked every booking before it. The price now applies to the least spare count from each hour on. On 8 polar runs that took the
wait until on board from 5.57 to 5.45 h, and the proof from 2.52 to 2.58 h, which is within the noise. Soft limits beyond three hours gave 5.33
and 2.55 h. They were rejected, because the plan would exceed the budget if the service died.

### Tuning by regression

One run's p99 is its third longest wait, so changing one setting at a time needs dozens of runs per setting. Instead each run of the
model drew *all* settings at random, and a regression with a term per scenario gave the effect of each alone. There were 36 scenarios: three
generated fleets and one of real orbits, and the polar fleet in 8 of them, none with a seed of the reported tables. The measure is the mean of
a run's second to eighth longest wait. A cell is the change from the first value to the second; the standard error is 0.5%.

| Setting | Proof | On board | Changed bookings |
|---|---|---|---|
| *First series, 896 runs* | | | |
| The steep cost of a proof starts at 0.95, or 1.12 times the ideal | −4.7% | −6.5% | −30% |
| Price of the last ground pass 1.6, or 12 | −3.0% | −1.2% | +6% |
| Cost of a change 0.08, or 0.32 | −1.7% | +0.1% | −70% |
| Moves per pass 70, or 220 | −1.5% | −0.9% | −2% |
| Period of 0.9, or 1.8 trips | −0.2% | 0.0% | +24% |
| *Second series, 839 runs* | | | |
| Steep cost of a proof 20, or 600 | −1.8% | +0.7% | +6% |
| It starts at 1.08, or 1.25 | +1.0% | −0.3% | −4% |
| Price of the last ground pass 3, or 18 | +1.7% | +0.3% | +1% |
| Steep cost until on board 20, or 100 | +1.9% | −4.5% | +31% |
| It starts at 1.03, or 1.15 | −0.3% | +2.8% | −10% |
| Weight of a quorum with spare votes 0.14, or 1 | −1.7% | +1.1% | +22% |
| One spare vote, or three | −1.2% | +1.3% | +10% |
| Crowding 0.4, or 6 | −0.2% | −0.1% | −8% |
| Four times the first temperature | −0.5% | −0.2% | +22% |

The percentages are differences of logarithms.

- **A steep cost must leave ordinary commands alone.** If it starts too low, open commands take the passes of the next ones. Its start
  and the spare votes therefore follow the observed share of misses. Without faults, that took the inclined fleet from 1.80 to 1.78 h, and its changes
  from 175 to 52 (4 runs each; a few weights changed too).
- **A lower cost until on board is a trade, not a gain:** each 1% for the proof costs 2.4% on board.
- **More computing gains little.** Three times the moves gain 1.5%, so the default rose only from 250 to 300 per pass.
- **The search exploited the model.** It booked two crosslinks through one ground pass as independent backups. They now count as one.
- **Not built:** a missed crosslink is still charged to the budget, because no gateway reports it. That is about 1.5% of all passes.

### Each change removed

Six runs of the model on the inclined fleet with 5% of the passes missed. Differences below 0.03 h and 0.2 h are noise.

| Version | p99 hours: proof | On board | Changes |
|---|---|---|---|
| Final, with half the moves | 1.97 | 4.56 | 670 |
| Only the last hour prices the reserve | 1.97 | 4.28 | 848 |
| No steep cost for proofs | 1.96 | 4.35 | 607 |
| No spare votes | 2.00 | 4.36 | 669 |
| Crosslinks through one ground pass count as independent | 1.98 | 4.51 | 719 |
| From a plan without the slack for a lost station | 1.95 | 4.43 | 629 |

**Only the spare votes show here.** The evidence for the reserve and the steep cost is the regression, mostly under combined faults, where the budget
binds. They were not removed one by one in that case.

In the simulator, the polar fleet went from 0.316 to 0.290 under combined faults, and from 0.337 to 0.305 with misses alone. The inclined fleet went from
0.329 to 0.321 with misses, and still misses 0.32. No setting changed after these runs.

Two runs on real processes missed 0.30 (inclined fleet, one seed). At speed 480 on 8 cores the p99 was 2.56 h, where its passes allowed 2.04 h.
At speed 300 and a load average of 300 to 600 it was 3.17 h against 2.15 h, and 794 ground passes flew where the limit was 793. Neither cause was
isolated. The median excess was 3 and 6 s of wall time.

The same seed at speed 400, on 32 cores at a load average of 5 to 33, gave 1.66 / 2.10 h where its passes allowed 1.59 / 2.04 h: a ratio of 0.301,
and no booking limit broken. Its median excess was 0.6 s of wall time, which points to a shortage of CPU time in the other two, and not to a regression.

## State

Whatever a decision needs is in the plan and the gateways' reports. An instance also remembers seven days of passes, because plan changes
expire after two, and when and why it booked each pass. A successor therefore charges earlier urgent passes to the budget, and assumes
that satellites know their crosslinks.

## Parameters of the policies

- A probe's interval is half of the node's silence so far. A station gets a satellite that answers, the target of a command is probed at once up to its fourth miss, and one of several sites keeps a pass every half hour.
- The rebooking period is 9 to 13 hours for 31 satellites. `rebooking` changes its first three quarters, or with over 64 satellites its first half.
- The expected proof takes the sweeps that the gateways report: two while an endorser is away.
- Spare passes have a price that rises as they run out. A new instance counts flown passes from 47 hours before its start.
- For a logged command on an accelerated clock, the margin at the end of a pass grows by 0.5 s of wall time.
