# Giving commands to flight software

## Problem

The only `FlightSoftware` wrote a log line. cFS takes commands through `ci_lab`, one CCSDS packet per UDP datagram, and never
answers. The outcome that the satellite signs must not say more than it knows.

## What to report after a send

| Option | Drawback |
|---|---|
| `executed` | False whenever the handler drops the packet |
| `effect-unknown` | True, but it reads as a fault, and ends every sequence as `predecessor-failed` |
| Follow `ci_lab`'s ingest counter through `to_lab` | Needs the mission's message identifiers and telemetry layout, and still proves only ingestion |
| **A new terminal outcome, `forwarded`** | One more stage in every interface |

`forwarded` counts as "may have run" in history proofs, makes a cancellation too late, and satisfies a successor's `--after`.
The last is a choice: refusing would leave a cFS fleet without ordered sequences, and `executed` too means only that the handler accepted the command.

Each datagram has its own connected socket. A closed port then gives `failed`, and a late ICMP error cannot fail the next command.

## Against cFS

cFS 7.0.2-rc2 with only `ci_lab`, built for Linux, behind satellite 3 of a four-satellite cluster, one run:

| Command, issued and approved with the CLI | Outcome | cFS event |
|---|---|---|
| cFE executive no-op, `1806c00000010020` | `forwarded` | `CFE_ES 3: No-op command` |
| `ci_lab` no-op, `1884c000000100a2` | `forwarded` | `CI: NOOP command` |
| A valid CCSDS packet of 7 bytes | `forwarded` | `cmd dropped, bad packet length=7` |

The third row is the case for the new outcome. By its source, `ci_lab` also reads at most 768 bytes and drops a longer packet, so the forwarder refuses one.

## ARM

The packaged ARM target ends at Rust 1.94. Two things needed 1.95: `parking_lot` 0.13, now 0.12, and one call of `Vec::push_mut`.
The static binary has 5.7 MB. No other source changed, and the first run under `qemu-aarch64` passed.
