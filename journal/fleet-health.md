# The health of satellites and stations

**Problem.** Stopped satellites stayed green for 39 hours, the voting metric stayed at 31 for 12, and `plan expedite` gave 95% to
burns that relied on a station that had heard nothing for 4. Three rules decided who was silent: no vote for 18 hours, a vote 96
blocks old, and a binomial test on the passes heard. The last never removed the quorum and never judged a station. A planner needs
the result of each pass within minutes.

## Where a pass is judged

| Option | Verdict |
|---|---|
| The client compares the times heard with the plan, as before | Rejected. A plan change rewrites the past, a restart forgets everything, and a gateway's downtime looks like the satellites' fault. |
| The gateway judges each pass 20 minutes after its end, to allow for drift | Rejected: too late for rebooking. |
| It judges at the planned end, stores the result, and corrects it if the satellite is heard within 45 minutes | Chosen. A report includes the passes that ended since the last poll, so it needs no timer. |
| Log the results in the ledger | Not built. It would keep a dead gateway's history, which is now unknown while it is down. |

The report replaces the old one under a new response tag. An old client and a new gateway, or the reverse, then see no report,
which both already tolerate. `GatewayStatus` is unchanged, because an old server would take a changed one for a dead gateway.

## When a miss is an outage

With 5% of passes missed by chance, 1.5 of 31 satellites have missed their last pass at any time, and with 30%, nine. A forecast that
dropped each of them would give no time for that share of commands. So one miss is shown as `silent` and enters the trials with its
posterior probability, which removes the late case of a command for that satellite. `down` needs a posterior above one half, from an
assumed prior of 2%. `plan expedite` books passes, so it avoids silent nodes whenever it can.

The share of chance misses is sampled only from passes before which neither end had missed. The plain share would rise in an outage,
and make the outage look like chance.

## Wrong guesses

- *Any authentic message shows that a satellite works.* The Byzantine ones flood in every pass, so they all counted as healthy.
  Only a briefing counts now.
- *Runs of misses replace the binomial test.* A Byzantine satellite replays a briefing now and then, which ends its run. The test
  is back as "unreliable", with a second test that leaves out the longest run, so that an outage that has ended is forgiven at once.
- *The longer run of misses names the faulty end.* With one station and two of four satellites dead, the passes 1, 2, 2, 1 gave the
  station the longer run for good. Once a station hears again, only the misses of satellites that have returned count for its run.

Median error at submission, from `forecast_error SCENARIO 2000000`, one run each, for root finality and the arrival at the target:

| Rule | `reference` | `missed-passes` | `ten-byzantine` |
|---|---|---|---|
| Before, as documented then | 2.1%, 0.1% | 8.8%, 1.6% | 16%, 0.1% |
| Runs of misses; any message counts | 1.8%, 0.1% | 10.1%, 1.8% | 58%, 54% |
| Only briefings count | not run | not run | 29%, 30% |
| With unreliable satellites, and the rule for a station that hears again | 1.7%, 0.1% | 11%, 1.8% | 23%, 19% |

The error of the arrival is either near zero or a whole pass, so its median jumps. `ten-byzantine` is still worse than before, and its
late case covers only 56% of the root proofs. The suspected cause is the second test, which needs more passes to find a satellite unreliable; that was not measured.

## The record of passes

A contact of over an hour counts as a pass per half hour. The record, `passes` in the gateway's data directory, holds at most 1,024 passes. A station's outage leaves the satellites that it misses `silent`, never `down`.
If no gateway answers, all stations are `unknown`. A satellite's next pass is its first planned one with no node that is `down` or `unreachable`. A figure about a mirror is one that three validators of another center have reached.
