# Input enters the log unaltered

## Problem

The capture reader inferred a prefix size and the end of zero fill from whichever reading parsed best, and the mission gate
used the same reader on datagrams. Five small captures (faults D8 to D11) showed what that costs: exit 0 with digests of
bytes that were no packets, 1 packet of 30, and a telecommand whose trailing zero was stripped, which turned a hazardous
command into a routine one. The inference had been improved twice before; each improvement moved the failure.

## Captures

| Option | Result |
|---|---|
| Rank the alignments better | Rejected. A header is 3 fixed bits in 48, so one random offset in 8 parses. No ranking is a proof. |
| State the layout, and accept any cut-off tail | `capture-aligned.bin` still logs 1 packet of 30: a length read at a wrong offset also points past the end |
| The same, and the tail's APID must have occurred before; two zero bytes and "continuation" are fill, not a packet | Chosen. 3,000 seeded files in three layouts: each read exactly with its option, and each refused without |

Nothing is logged until the whole file has parsed. Two passes would not work on a pipe, and a recorder can append between
them, so the digests wait in a temporary file. `telemetry inspect` still suggests a prefix size, because it logs nothing
and users need some way to find the number.

## TCP commands

A packet one byte shorter than its length field took the first byte of the next command and ran.

| Option | Problem |
|---|---|
| A timeout alone | Two commands written back to back have no pause |
| Close the connection at the timeout | Safe, but the following commands fail in mission control and get no event here |
| Continue after the timeout | If the pause was the network's, the remainder is parsed as a new packet. The remainder of a time-tagged wrapper is a whole command, which would run at once. |
| Release packets only when all received bytes are whole packets; after a timeout, reject what completes the timed-out packet | Chosen |

A review found that the remainder can come in several writes, the first of which is a whole packet. Such a write is
rejected too, and the connection is closed.

The price is that a good command is rejected, with an event, when it arrives in one burst with a bad one.

## One flipped bit in the queue

The first idea was to correct it from the CRC-32C syndrome, which needs no format change. But a torn frame of 4 MiB has
33 million bit positions among 4 billion syndromes: 0.8% of torn writes would be "corrected" into wrong data. Each group is
committed twice instead. Replaying a group twice was already harmless, so the format stays at version 1, and the cost is a
second sync per group.

## Plans

Change and delete commands scanned all contacts (quadratic); they now use an ordered map. A misspelled `a Contact` is a
warning and not an error, because released nodes start from such files. The limit of 349,525 contacts came from 24 bytes per
contact; variable-length differences take about 10.
