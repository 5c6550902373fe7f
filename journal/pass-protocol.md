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
| Selective repeat with a frame counter, and repetition when no acknowledgement comes | Chosen. |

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
