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

The remaining weakness is organizational: a person who can send through a gate that has someone else's key, and who
also holds an approver's key, gives both signatures alone. No check in the gate can see that, so the manual says it.

## Other decisions

- **No deduplication.** A cache of recent digests would swallow the first commands after a restart of mission control,
  which repeat byte for byte. Each packet gets a random nonce.
- **A malformed datagram is a hazardous command, not an error.** The satellite's classifier already treats it so. It is
  logged with its bytes and waits for an approver, and the gate needs no second opinion on what is valid.
- **No predecessor chain.** Naming each command's predecessor would keep the order of sending, but one burn that is never
  approved would then block every later command of that port.
- **Telemetry is passed on before its receipt.** Operators need telemetry most during an outage. The price is that a crash
  of the gate loses the queued digests.
- **One submission in flight.** What arrives meanwhile forms the next batch, so there is no batching timer. Throughput was
  not measured.

## What tests found

The first telemetry test assumed that a consumer receives packets as soon as the kernel has completed its connection. The
gate subscribes it slightly later, so the test had a race; it now sends markers until one arrives. The Yamcs test passed
without a change to the gate.
