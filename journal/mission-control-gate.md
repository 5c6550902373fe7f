# The mission control gate

## Problem

Mission control systems emit bare CCSDS packets. A packet names no operator and no spacecraft, its 14-bit count wraps,
and the same bytes recur after a restart. The ledger needs a signed order with a target, and the two-operator rule must
survive a source that has no identity.

## Binding a source to an identity

| Option | Verdict |
|---|---|
| A plugin in each mission control system that signs | The only one that identifies a person end to end. It is not "change a host and a port", and there are many systems. |
| TLS with client certificates on the port | The stock Yamcs packet links that we tested take only a host and a port. A tunnel to a loopback port gives the same without code in the gate. |
| The user id of a loopback peer, from `/proc/net` | It works for TCP. For UDP a sender that closes its socket at once cannot be looked up: refusing it breaks one-shot tools, and accepting it defeats the check. Not built. |
| The port is the identity: one key per gate, one satellite per port, loopback unless hosts are listed | Chosen. |

Remote UDP commands need a second switch, `allow_remote_udp`, because a list of hosts does not stop forged source
addresses. Turning it on gains only the absence of a tunnel.

A person who can send through a gate that has someone else's key, and who also holds an approver's key, would give both
signatures alone. No check in the gate can see that, so it [signs no hazardous packet](bug-command-port-has-no-sender.md).

## Other decisions

- **No deduplication.** A cache of recent digests would swallow the first commands after a restart of mission control,
  which repeat byte for byte. Each packet gets a random nonce.
- **A malformed datagram is a hazardous command, not an error.** The satellite's classifier already treats it so. It is
  logged with its bytes and waits for an approver, and the gate needs no second opinion on what is valid.
- **No predecessor chain.** Naming each command's predecessor would keep the order of sending, but one burn that is never
  approved would then block every later command of that port.
- **Telemetry is passed on before its receipt.** Operators need telemetry most during an outage. It waits only for the
  sync of its digest, and for at most 250 ms.
- **One submission in flight.** What arrives meanwhile forms the next batch, so there is no batching timer.

## The queue on disk

The first queue was in memory. Mission control has shown a telecommand as sent, and has received the telemetry, long before
a receipt; the protocol has no way to take that back. A gate killed during an outage lost 3 of 3 telecommands and 4 of 4
digests, and nothing said so.

| Option | Assessment |
|---|---|
| Report the crash, and drop the queue | not silent, but the digests cannot be recomputed |
| Store the signed submission and resend it | the submitter owns the sequence numbers, and the key may be shared with the command line |
| Store packets, and skip those whose digest is in the log | packets repeat byte for byte |
| **Store orders and digests in the validators' write-ahead log format, with a marker for the batch in flight** | chosen |

A stored order keeps its nonce, so a repeat has the same identifier, and a lookup finds it. A batch of digests is looked up
by sequence number, from the marker on. A lookup alone would race with a submission that the validators still hold, so the
gate first logs its `queue-recovered` event: that takes the sequence number or follows it. This needs a single submission
in flight, so commands and digests now take turns. Each sync takes a 4 KiB frame, so slow telemetry in a long outage would
fill any log; the queue is rewritten once the log exceeds its size by 4 MiB.

## Cost per packet

One run per row, over TCP into 7 validators with no gateway, so that every routine command stays open. It was a debug
build on tmpfs; the 8 cores were shared, so only CPU time is comparable.

| CPU seconds | Gate | All validators |
|---|---|---|
| 100,000, 300,000 and 900,000 telemetry packets, queue in memory | 0.12, 0.36, 1.3 | not measured |
| The same, queue on disk | 0.24, 0.71, 2.3 | 1.5, 3.8, 13 |
| The first and the last 5,000 of 40,000 routine commands | 6.2, 6.4 | 94, **324** |
| The same, with the command tracker indexed | 6.6, 6.7 | 85, 94 |

The gate was linear; the validators were not. Each receipt, outcome and anchor decision scanned every open command. They
now start at the first command that awaits a receipt, or use an index. A new root head still scans them all.

## What tests found

The first telemetry test assumed that a consumer receives packets as soon as the kernel has completed its connection. The
gate subscribes it slightly later, so the test had a race; it now sends markers until one arrives. The Yamcs test passed
without a change to the gate.

## Timeouts and buffers

- After a pause inside a packet, a telemetry connection is closed. A command connection continues with the next write, and rejects that too if it is the packet's remainder. It is closed if whole packets arrive that would fit inside that remainder, and after 8 timeouts in a row. Eight bad frames in a row also end a connection.
- One thread reads all UDP ports, each into a buffer of 64 MiB. A loss is reported within a second, and one that continues at least every 64 s.
- Once over a million digests wait for the disk, a TCP sender waits. Over UDP, or once the disk has stalled for 10 s, packets pass with `telemetry-dropped`.
- Digests are logged again once nobody has proven them under the root's anchor for 6 timeouts while some center answers, or once new validators answer while the old ones log no closing entry.
- A stop reads each TCP input until it is silent for 250 ms. If the queue cannot be written within 10 s, the gate logs the unsynced digests directly, and each unsynced telecommand is `command-failed`.
- A datagram for a closed port is counted by the host's ICMP answer, which another machine sends only at a limited rate.
