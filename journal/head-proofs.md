# A gateway proves against the head that is on board

## Problem

Each proof from a validator names the root head of its time. At 648 satellites that head's certificate has up to 4 kB, and the satellite verifies it with a pairing. The same pass has already brought a newer head.

## Options

Only the last was built.

| Option | Result, by reading |
|---|---|
| Pack the certificate | Smaller, but still one certificate and one pairing per head |
| Prove the old head in the new head's history | No pairing, but the old head and a second path remain |
| Ask the validators for a proof against each new head | 65,000 open commands, again for every block |
| **Extend the path with the hashes in later anchors** | The gateway has them from the blocks. The message names only a log and a size, and the satellite adds its own head and verifies an ordinary proof |

A satellite that lacks that anchor says so, and gets the validator's proofs in the same pass. Only [direct passes](../docs/protocol/links.md#direct-passes) use the new form.

## Result

One simulated day of `storm.args` before and after, with seed 7311 and witness votes. A temporary counter summed the messages by kind. 2,645 of 2,650 proof messages had the new form.

| Message, up | Before | After |
|---|---|---|
| Proofs of outcomes: in all; each | 10.8 MB; 4.1 kB | 3.2 MB; 1.2 kB |
| Bundles: in all; each | 3.4 MB; 2.9 kB | 1.4 MB; 1.3 kB |
| A pass at p99 | 90 kB | 82 kB |
