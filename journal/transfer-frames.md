# The pass protocol in CCSDS transfer frames

## Problem

A node spoke only Orbital's modem format, so every radio needed a program of its own, and the ledger could not share a pass with the mission's virtual channels.

## Options

| Question | Chosen | Rejected, by reading |
|---|---|---|
| Where | In the node's driver, beside the modems | An adapter process that speaks the modem format: one more process on board, and in every supervisor |
| Who reports a carrier | The frames themselves: any TM frame on the ground, and the gateway's beacon on board | A status message, which is again a protocol of our own. The contact plan, from which a pass can drift by 45 minutes |
| Retransmission | The pass protocol's, in Type-BD frames | COP-1 below it: two loops would repeat the same loss, and go-back-N keeps state across passes |
| A datagram of 1,024 bytes in a TC frame of at most 1,024 | Segments | Smaller datagrams: missions also have frames of 256 bytes, and the one-way code's symbols have a fixed size |
| A TM frame that is not full | It waits for the time of two frames | Sending at once costs a whole frame per acknowledgement |
| Library | `crc`, and our own headers | `spacepackets` 0.19 has packets and USLP, but neither TC nor TM frames |

The price of carriers from frames: a one-way pass has none, and a node sends for up to 30 s after a pass has ended.

## Checks

The layouts were compared with the source of Yamcs, and a test runs Yamcs 5.12.8. It extracts every packet of our TM frames, also where an idle packet spans two frames, and its TC frame for a command equals ours byte for byte.
Yamcs sends no segments, so those are only checked against our own decoder. The text of the Blue Books was not at hand.

## The booking adapter

AWS Ground Station has a published model of its API, which ships with its client. The adapter is in Python, since boto3 brings the credentials and that model, and it is on no critical path.
AWS holds the state: each request lists the contacts, and reserves and cancels the difference. A reservation is asynchronous, so it counts as booked until it fails, and is then withdrawn.
A contact is matched by its times but cancelled only by its tag, so a missing tag can leave a contact, and never cancels somebody else's. The test's scheduler checks every request and response against the model. It has not run against AWS.
