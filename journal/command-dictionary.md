# Commands that the approver can read

The approver saw `1100c0000008013f80…` and `T+62916.000s`, so the second signature certified nothing.

## Which dictionary

| Option | Verdict |
|---|---|
| A local file of the approver | Two people can read one packet differently, and nobody can tell afterwards |
| Any blob that the order names | The issuer would choose how the approver reads the packet |
| The registry's one current digest (the first version) | A change from m/s to km/s rewrites the meaning of history |
| **The order names a digest, which counts only if it is among the registry's last 16** | Chosen. If the current dictionary reads the packet differently, both readings are shown |

Satellites never get the dictionary, so no XML parser flies and no safety rule depends on one.

## Decoding

XTCE describes how to build a command, not how to recognize one. Each command is tried, and a match counts only if encoding its
arguments gives the packet again. That one rule catches bytes after a string's terminator, padding, a negative zero and trailing
bytes. A test flips every bit of 100 packets, and expects another text for each bit outside the sequence count.

Refusing a dictionary for one unsupported construct would have refused Yamcs's own PUS example (5 of 66 commands use Java code).
Dropping those commands silently could make a packet look unambiguous. So they stay candidates up to that construct.

## What the comparison with Yamcs found

| Finding | Result |
|---|---|
| 33 of PeakSat's 55 commands decoded as ambiguous, because their base `TC(8,1)` is not abstract | A derived command takes precedence; 4 remain |
| Yamcs applies a command's calibrator from the engineering value to the raw one | Followed. Only linear ones are supported, since decoding needs the inverse |
| Yamcs drops the high bits of an integer that does not fit | Refused here |
| Yamcs rounds to the type's 32 bits before it encodes 64 | Not followed: 20.1 stays 20.1 |
| Yamcs ignores an `IncludeCondition` (the Green Book's example) and a `BaseContainer` outside the base command (BogusSAT-1) | Unsupported here, because the two readings give different bytes. Those two files and BogusSAT-2 left nothing to compare, and are not among the ten |
| The length and checksums come from the link, not from XTCE | The length is computed, and the checksum is declared in ancillary data, under the digest |

Python verifies the root head and the dictionary's digest, and runs the same Rust code. The console takes the decoded text from
the server: a second decoder in TypeScript would come from that same server.

## UTC

On an accelerated clock, UTC used to mean wall time. At speed 600 a printed millisecond then stood for 0.6 s, so a time could
not be typed back in, and an offline verifier did not know the speed. UTC is now the mission's start plus the mission time.
JSON gains `_utc` fields, but never inside a leaf, order or proof, which clients compare and parse strictly.
