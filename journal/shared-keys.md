# Processes that share a key

## Problem

Two faults were documented as limits. If a pipelined submission lost its sequence number to another process, its successors
were logged before it. And if two processes submitted equal entries, one faulty validator or HTTP server could confirm a single
entry to both: salted signatures told the two apart, but no proof covers a signature.

## Options

None but the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| One submission in flight | Caps a key at one submission per round trip, and leaves the second fault. |
| A file lock on the key | Works on one machine only. |
| Confirm each receipt's signature with three validators | Doubles the latency, and the Python client has only one server. |
| Sequence numbers in generations, as Kafka fences producers | Exact, but the first submission of a generation is as ambiguous as before, and the storage index relies on consecutive numbers. |
| A 64-bit identifier in every leaf | Satellites on 10e8ad4 could not decode a command's leaf, nor could any other program that reads leaves. |
| 23 bits of identifier in the sequence word alone | Each lost race would risk a reordering or a duplicate with probability 2^-23: about one a day at 100 conflicts/s. |
| **64 bits in the submission, and 24 of them in the leaf's sequence word** | Chosen. |

Order and uniqueness rest on all 64 bits, which validators check. The 24 bits decide only whether *identical* entries under one
sequence number are the caller's, so a collision merges two equal submissions and nothing else. Leaves keep their layout and
their hashing cost, and a submission grows by 8 bytes. The salted signer and its use of `ed25519-dalek`'s `hazmat` are gone.

## Wrong guesses

- One identifier per submitter is not enough. After a lost race the submitter signs its entries again at later numbers, and an
  old continuation at the following number would become valid once more. Each new position draws a new identifier.
- The validity rule alone would have deposed honest leaders. A follower's mempool could hold a continuation that can never commit,
  and count its wait as censorship. The mempool now drops a displaced continuation, and its client sends it again or signs anew.

Gateways name no stream: each owns its key, and its entries must be mirrored by centers that have not been upgraded.
