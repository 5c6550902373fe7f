# Pinning the released formats

## Problem

Swapping `Record::Lock` and `Record::Commit` passed all 72 tests of three crates: every test wrote and read with the same
code. The last upgrade had been checked once, by hand.

## Options

| Option | Verdict |
|---|---|
| Decode stored bytes and encode them again | Misses exactly this fault: two variants with one payload type swap without changing the round trip |
| Compare the `Debug` text of decoded records | Catches swaps in private types too, but every rename or added field would mean editing the expected text |
| Build each public record with distinct field values, and compare with bytes from the release | Chosen for leaves, governance actions, write-ahead log records and proofs |
| Kill a released cluster with work in flight, and require the new binary to finish that work | Chosen for the nodes' private records, which the next version replaces: what matters is that the accepted load runs, the unlogged outcome is logged and nothing runs twice |

A node treats a record that does not decode as lost and recovers from its peers, so a broken migration could pass as a
wipe. The cluster test therefore depends on each record's content, and also fails on the message for a discarded record.

## Wrong guess

The first archive had no mission gate queue, and nothing said so: a fixed UDP port was still held by the gate of an earlier,
aborted run. The script now asks for port 0, and the test expects the queued packets by digest.
