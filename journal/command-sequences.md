# A sequence is compressed on the link, and stays single commands everywhere else

## Problem

A timed routine command with a 38-byte packet cost about 7,000 bytes: a bundle of 850, links of 1,500 and four outcome proofs of 4,650. One satellite fell behind at 1,000 a day,
and a gateway's store held 3,700. The gate, the outbox and the courier's record were scanned and rewritten whole for each change.

## Options

Only the chosen designs were built. The others were rejected by reading.

| Question | Chosen | Rejected |
|---|---|---|
| The entry | One ordinary entry per command. Its signature is on a Merkle root, and it has its own path | One entry per sequence, as [sketched](format-4.md). Validators, histories, search, proofs and approvals all address a command by its leaf, and ground bytes are cheap |
| Where the path is | Beside the signature, and valid only for its signer | In the order. A predecessor's identifier would depend on its successors, and the approver of one command would sign all |
| The form on a link | The leaves with merged paths, subtracted bytewise and deflated. The receiver verifies each as before | A codec per field, which each new extension would have to join |
| Outcomes | Up to 64 in a link, signed when a pass can take them | A link each under a shared signature: no change on the ground, and 130,000 links a day in every log |
| The entry of such a link | `chain-link` | `outcome`, whose readers expect one `outcome` field |
| Cumulative proofs | A day's links are logged again side by side, and share one path | A proof of the last link, which says nothing of the earlier ones. A gateway's word, since two hacked gateways could then erase links. Signing every 8 hours, which delays each status and each head |
| Large records | A base record, and the changes since in the record that is written often. A gate without its base counts as an old disk | A write-ahead log, which the counter protocol would have to cover too |

## Bytes

Simulated, once: `scenario generate --shape constellation --satellite-count 4 --site-count 6 --days 5 --routine-per-day 400 --seed 7`, reduced to the first 350 commands of one satellite, all of
which ran on time. A temporary counter summed the messages by kind, less those of the same run without commands. Frames are not included.

| Message | Bytes per command |
|---|---|
| The sequence, up | 60 |
| Its acceptance, down, abridged | 4 |
| The executions, down | 57, of which the identifier has 32 |
| Proofs of the outcomes, up | 130 |
| **Sum** | **251** |
| Inventories, with those of three carriers | 216 |
| Links that gateways hand to those carriers | 716 |

With frames, the passes grew by 1,300 bytes per command. A fleet with [direct passes](../docs/protocol/links.md#direct-passes) has no carriers, so the last row does not apply to it, and the one before only in part.
Such a fleet was not measured with uploads. The gain of each change by itself is known only where a test shows it: a batch of 50 acceptances has up to 4,500 bytes with its copies, and had 207 abridged.

## Wrong guesses

- I expected two proof messages per day, and the run had about six. The cause is unknown. A link that is signed after its period has ended is requested at once, and may get a path of its own.
- I expected a failed predecessor to end its successors at once, and reviewed all waiting commands after each failure. The gate ends a successor only at its time, so that review was removed.
- With 7,200 commands a day on 72 satellites, gateways took 73% of the simulation, nearly all in the inventories and queues that they rebuild every 10 minutes. That work is still linear in the open commands.

## Later

Proofs now refer to [the head on board](head-proofs.md), a mission gate signs the packets that wait together, and [65,000 commands a day](command-load.md) are measured.
