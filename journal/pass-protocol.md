# The pass protocol

## Problem

A pass is 480 s at 2,000 bytes/s. It may lose 15% of its frames, be one-way, or end at any byte. The protocol may use a
tenth of it. In tests on real processes, mission time runs 600 times faster than wall time, so a 10 ms scheduling delay
is 6 s on the link, against a round trip of about 0.1 s.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| QUIC (quinn-proto), or TLS over a reliable layer | No data flows before a handshake, so a one-way pass carries nothing. |
| LTP | It suits the link, but we would still have to add authentication, freshness and pacing. We did not evaluate implementations. |
| One datagram per message, and summaries repair losses | A message of 10 frames survives 15% loss one time in five. Each repair costs a summary. |
| A fountain or Reed-Solomon code | Better than repetition in one-way passes (about 1.3x instead of 3x), but it encodes a block of data at once, while we want to choose each message as late as possible. It is the next step if one-way passes become capacity-bound. |
| Selective repeat with a frame counter, and repetition when no acknowledgement comes | Chosen. A code [later](#passes-that-were-full) replaced most of the repetition. |

## Decisions

**A timeout sends a probe, never data.** Every frame has its own counter, apart from the segment number, and the
acknowledgement echoes the highest counter. The link does not reorder, so a segment is lost exactly if a later frame was
acknowledged without it. A spurious timeout costs a 48-byte probe instead of a 1,024-byte retransmission. Measured: with
every wake-up late by up to 6 s, bytes per message byte go from 1.096 to 1.098.

**Late wake-ups earn credit.** The pacer lets a backlogged sender catch up by at most 8 s of link time, which the modem
queues. An idle sender earns nothing, so on time there is no queue and the choice of message is one frame old. Measured
share of a saturated pass: 92.3% on time, 89.7% with 6 s of jitter.

**Freshness is reported, not enforced.** No protocol can reject a replay in a one-way pass after a restart without stored
state or a clock. A wiped satellite has no state, and safety must not depend on clocks. Since every message above is
signed and idempotent, the link delivers such messages and marks them as not fresh. Only the state exchange after a
restart needs fresh ones.

**Sessions open on both sides or on neither.** In the first design on paper, a side that fell back to one-way and then
heard the peer again reopened only its own session. It would have waited for a summary that the peer had no reason to
send. Now it starts a new stream, and a new stream reopens the session at its receiver. The receiver does not start a new
stream in return, unless the peer's instance changed; otherwise the two would restart each other forever.

**Every frame carries the acknowledgement.** Omitting it when nothing changed saves 17 of 1,024 bytes, but then a lost
handshake frame makes the peer's first messages arrive before the session opens. We pay the 1.7%.

**The modem reports state, not changes.** Carrier-up and carrier-down events over UDP would need their own
acknowledgements. A full status is a few bytes, and repeating it also serves a node that restarts in a pass.

## Not done

- The frame size does not adapt to the bit error rate.
- A peer that is powered off looks like a one-way pass. The layer above decides how much to send to a silent peer.

## Passes that were full

With dead satellites or one-way passes, the p99 was 460 to 1,000 kB of a 960 kB pass. A count by message type showed 100 to 340 kB
of messages in those passes, each sent three to five times: blocks, 48 hours of others' outcomes, and the commands of dead satellites.

Simulated pass p99 in kB, one seed each. Each row adds to the one above. "5 dead" is `random` with seed 5; "8 dead" is `one-way`
with seed 6; "no WAN" is `one-way` with seed 7. The last row also has the fast path, which by itself changes these figures by under 3%.

| Change | `one-way` | `no-quorum` | `ten-byzantine` | 5 dead | 8 dead | no WAN |
|---|---|---|---|---|---|---|
| None | 574 | 705 | 511 | 751 | 1,001 | 837 |
| RaptorQ, a budget of 160 kB, and only the newest 64 KiB of blocks in a one-way pass | 194 | 196 | 328 | 211 | 236 | 186 |
| Direct data reserves its part; no block twice beyond the budget; newest outcomes first; anchors unmerged | 205 | 199 | 225 | 222 | 251 | 236 |
| The root does not wait 30 s for a summary in a one-way session; anchors merged again | 204 | 194 | 225 | 210 | 237 | 206 |
| A budget of 140 kB | 184 | 180 | 206 | 191 | 230 | 181 |
| Carriers leave out overdue commands beyond the budget (chosen) | 184 | 183 | 190 | 194 | 235 | 181 |

By itself, the code takes a one-way transfer of 100 kB from at least 3 copies to under 1.6 bytes per byte. At 15% loss it delivers
1,340 of 1,358 messages, where copies delivered 1,354. Short transfers are still repeated, since a recovery command may meet 40% loss.
The library for RaptorQ has no dependencies; Reed-Solomon was not tried.

| Rejected | Result |
|---|---|
| A budget of 125 kB | At most 3 kB less, and the p99 wait of "no WAN" rises by 4.7% instead of 3.0% |
| 48 KiB of blocks | "8 dead" falls to 210 kB, and its p99 wait rises by 6.1% |
| A quarter of all one-way passes start at the oldest block | "8 dead" waits 3.7% / 4.5% longer (p50 / p99). Now only a stalled node does so |
| A hard limit on all data | On paper: a satellite that returns after a long outage would need a second pass before it votes |

Wrong guess: that only silent peers fill passes. In `ten-byzantine` every pass is two-way. The peers there got the same blocks
repeatedly, and their whole backlog of commands from every carrier.

The cost shows only in the two hardest cases. In "8 dead" the p99 wait for acceptance rises by 4.6%. In "no WAN" the p99 wait for
the root rises by 3.0%, and that for a logged outcome by 9.6%.

## The order of root messages

1. The view certificate, if the view has a block.
2. The final head: a certificate if the peer has the block, else each committee change that it lacks and a jump to the head.
3. Heartbeats and an equivocation proof.
4. The witness certificate, the prepare certificate and votes, for blocks that the peer has. They are checked again after every 32 blocks.
5. Blocks, then lock reports.
6. The certificate of a view without a block, and complaints with more than `f` signers. With two phases they precede steps 2 and 4.
7. Reports, pending items, readiness signatures, denials, and the other complaints.

A summary lists the range of each pending anchor, so a node that holds a merged anchor still gets its parts. Per log and summary, 32 KiB of pending anchors go one by one, with large
anchors weighted by their slots; the rest goes as one, at most twice.

A receiver that lacks a prerequisite keeps the message, up to 128 or 256 KiB per peer, and sends a new summary. Gateways do not echo one gateway's news to the others until a summary,
every 15 minutes, shows that they lack it.

A node holds one pending endorsement, one piece of evidence and one resolution or ruling per log, one rejoin request per satellite, one denial per satellite and undecided tail,
and one lock report per satellite, which is replaced at most twice per view.
