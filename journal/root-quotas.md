# A quota of the block window for each center

## Problem

A hacked center that led the sequencer sent 241 valid blocks of 192 KiB. Every satellite had to carry them before any later
block, so the other five centers waited 99 hours instead of 5. Without leading, its anchors alone raised the p99 of a pass
from 25 to 291 kB. No Byzantine node of the harness ever proposed, so no run had shown either.

## Options

| Option | Why not |
|---|---|
| A token bucket per center in the root state | Blocks have no time, and a proposer would choose it. The state's hash is also part of every released proof. |
| A token bucket on local clocks alone | Satellites get blocks in bursts, so only gateways could enforce it, and a single proposer would be unbounded. |
| A limit on the hashes of an anchor | An honest anchor that merges a long outage is as large as a hostile one. |
| A quota that shrinks with the free part of the window | By calculation, six honest centers would stop at 192 blocks, and the window would last 3 days of an outage instead of two weeks. |
| An equal part of the window | 10 blocks at 24 centers, which one busy hour uses up. |
| **A third of the window, counted from the final head, with bytes charged as slots** | chosen |

The quota needs no clock and no new state. Usage only falls as the head advances, and every pass sends the head first, so
a block that its proposer could admit is admitted everywhere. Like the window it is a rule of admission, which never
affects safety, and stored blocks are not checked against it.

A quota alone would stall a busy honest center for a whole finality period. The proposer therefore slows a center down
before it gets there, and the gateways hold their leader to half of those intervals.

## What each part gains

31 replicas without a link layer, for 30 hours (`bound_pass_bytes_and_waits_while_one_center_floods`):

| One center sends | Pass p99 (kB) | Longest wait of the others (minutes) |
|---|---|---|
| Nothing | 21 | 292 |
| Three anchors of 1.7 kB per minute | 81 | 292 |
| Every block with a small anchor that the gateways accept | 45 | 292 |
| The same with large anchors | 65 | 292 |

Without the limit on anchors in a pass, the test exceeds 96 kB. Without the quota, the rule of one anchor per log and the
gateways' check of the intervals, commands of the other centers in `center-flood` are not final after 16 hours, against at
most 7.8 (`mutants/root-center-fills-window.patch`).

p99 ratio of the other centers to the floor, with `center-byzantine`:

| Plan | `flood` | `delay` |
|---|---|---|
| `reference`, `sparse`, `missed-passes`, `ten-byzantine` | 1.00 | 1.00 |
| `short` | 1.00 | 1.01 |
| `reference`, two hacked centers | 1.00 | 1.00 |
| `reference` without a sequencer; the center proposes | 1.00 | 1.38 |
| `no-wan` (1.28 without the fault); the center proposes | 1.23 | 2.22 |

`root-deadlines.md` covers the last two rows.

On real processes at speed 600, the first 35 hours of `short` had a p99 ratio of 1.03 with `delay`, and of 1.13 and 1.28 in two
runs with `flood`, all without a violation. Other work kept the load average of the 32 cores between 35 and 170, so the runs do
not show how much of that the flood caused. One candidate is that gateways verify every anchor that arrives over the WAN, which
had no rate limit: 30 per second at that speed.

## The WAN and the validators' connections

A count per message kind would need a limit for each kind, above what an honest reconnection sends, and would miss a message that
is expensive because it is large. The gateway's driver instead measures the time that each message takes, with its part of the
following poll, and charges it to the peer's key. A peer beyond 5% of mission time is not read until it is within its share again.
Nothing is dropped, so no protocol needs a retransmission for it. At clock speeds of 20 and more, only the limit of 16 queued
messages per peer has an effect.

## Wrong guesses

`no-wan` got slower at first: its p50 rose from 17.96 to 18.10 hours, because 7 of 300 commands were up to 6 hours late. We
blamed the limit of 12 KiB on separate anchors in a pass. Raising it to 32 KiB changed nothing; it stayed, since it covers a
day of honest anchors. The late commands were of the proposer's own center. Its anchors get a block each, they are in flight
for half a day, and the center was slowed down by minutes, which cost it a pass. One slot per anchor interval now does not
count toward the interval. That restored 17.96 hours, and raised the pass p99 of `center-flood` from 89 to 95 kB.

## Cost

If one honest center submits all 300 commands of `short`, its p50 / p99 wait is 4.88 / 5.74 hours, against 4.81 / 5.71 before.

## The adversaries

They ask a production replica whether honest nodes would accept a block, instead of knowing the rules, so a mutant that
removes a rule is exploited at once. A faulty gateway can take the lead of the sequencer: it gives an anchor to one
follower only, and the two complain about each leader that lacks it. Forwarding every item on the WAN would close that way,
but not that of a withheld certificate. The bounds hold under a faulty leader anyway, so the adversaries use it.

## The formulas

**The window.** The least `block_window` of the final head and the block's ancestors counts, so a lower one applies before it is final, and no later head excludes an accepted block.
Once a quarter of the window is in flight, the least interval between blocks doubles with each further sixteenth. With over 64 voters, that interval is 1/16 of the time that the blocks
without a prepare certificate span, or 1/8 in a committee's first sweep, up to 10 minutes.

**The quota.** The window has one *slot* per block. The anchors of a block pay for its slot in equal parts, and each pays one more slot per full 768 bytes. A busy center's anchor has about 400.
A block holds no anchor of a center whose blocks above the final head fill its quota.

**A center's interval** is 20 s. It starts to double when a quarter of the quota is used beyond one slot per `anchor_interval_ms`, or three quarters in all. Meanwhile the center's anchors wait,
and then go as one. It does not apply in a block with evidence or a governance operation. A late endorsement gets a block that starts no interval, while such blocks fill less than an eighth of the window.

Stored blocks are exempt from these rules, and from those on empty blocks and repeated logs. One faulty gateway in the sequencer can delay an item by about 2 minutes.
