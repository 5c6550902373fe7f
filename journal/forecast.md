# Forecasting a hazardous command

**Problem.** An operator must know at submission whether a burn will reach its satellite in time. The goal is a median error
under 10% on `reference`.

With the sequencer the wait is within 1% of the floor of the *actual* contacts, so the only unknown is which planned passes will
be missed.

| Option | Verdict |
|---|---|
| The floor of the plan | Not measured. It is a lower bound, so it is always early and gives no late case. |
| Flood from now, starting with the votes that the gateway holds | Not built. It forgets what satellites already carry, which without a WAN is nearly everything. |
| Replay from submission, 21 times with random missed passes; drop the past ground passes whose votes never arrived | Chosen. It needs only the existing flood. |
| Compute in the gateway | Rejected: a client request would block the loop that serves passes. The gateway returns only the votes. |

Error of the expected time of the root proof, relative to the whole wait, from
`cargo run --release -p orbital-simulator --example forecast_error SCENARIO` with the default 5% of missed passes:

| Scenario | At submission, p50 / p99 | After 2 h | After 4 h |
|---|---|---|---|
| `reference` | 1.9% / 20% | 1.5% / 19% | 0.1% / 15% |
| `no-wan` | 0.0% / 19% | 0.0% / 20% | 0.0% / 19% |
| `missed-passes` | 31% / 46% | 23% / 38% | 13% / 29% |
| `ten-byzantine` | 51% / 69% | 46% / 66% | 38% / 59% |

The uplink's median error on `reference` is 0.1%, and its p99 is 65%: one missed pass of the target costs hours.

The last two rows are early, and the late case does not cover them either. `missed-passes` loses 30% of its passes, and the
forecast does not learn that rate. In `ten-byzantine` it still counts on the Byzantine satellites, probably because they keep
signing useless votes and so never look silent (not verified).

**Wrong guess.** The late case covered only 31% of the uplinks on `reference`. Trials end at the start of a pass, and the
transfer takes seconds more. It now adds two minutes; the coverage was not measured again.

## Votes for forged blocks

The error in `ten-byzantine` rose from 16% to 23%, and a dump of a gateway's vote table confirmed the guess above. The hostile satellites
sign forged blocks at about the height of the tip. Only heights were compared, so they looked like voters, in a command's status too.

| Rule | Median error at submission |
|---|---|
| A vote counts only for a block of the gateway's chain, and a satellite with another newest vote is left out | 35%, all of it early |
| The gateway remembers that satellite until it votes on the chain, and forecasts use what most gateways report (**chosen**) | 16%, without bias |

Both rows are with witness votes, and the figures before them are of earlier commits. The first rule failed because a gateway hears a satellite about once
a day, relays no vote for an unknown block, and cannot compare a vote once the final head has passed it. The remaining error is probably chance: all
21 honest satellites must vote, so one missed pass decides the wait. The late case now covers 97% of the commands, against 14% under the first rule.
