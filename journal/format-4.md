# One format for the next features

## Problem

The formats had been frozen, so that satellites of every release could fly together. Fixes then became guesses at the sender, and new facts
hid where an old decoder would not look: a software version in the boot identifier, `no-haz` and `kept` in nonces, reserved tags in inventories.
Each software load costs a fleet days, so the next one should carry every change that is planned.

## Options

| Option | Verdict |
|---|---|
| Negotiate a version in each pass and connection | Rejected. One-way passes cannot negotiate, and blocks, leaves and bundles are stored and forwarded to nodes that the sender never meets. The root's state transition must be equal everywhere in any case |
| A new genesis | Rejected. It ends every proof's chain of trust |
| A format number in the registry, raised by governance | Chosen |

Each satellite signs its software version into its outcome chain, and `enable-format` refuses until all have signed 5. Every node decodes both formats
at all times, and writes format 4 only once its own registry has it. A node that has not heard of the switch therefore needs no special case: it
sends format 3, which its peers still take. The operation is itself undecodable for a96668e5, so such a node stops following the root instead of diverging.

Two markers stay, because they are written by a satellite that cannot know the fleet's format. The version in the boot identifier is what the switch
waits for. A rejoin request comes from a satellite that may hold only genesis.

## What format 4 holds

| Part | Encoding |
|---|---|
| The format | Registry extension 3, and the action `enable-format` |
| A leaf's whole stream identifier | Bit 15 of `position`, which is below 4,096, announces 8 more bytes. A telemetry leaf grows from 57 to 65 bytes, which is still two SHA-256 blocks |
| Cancellations and their barrier | An entry of its own, and a count in each message for a target |
| Satellites that do not vote | Candidates in the committee |
| Large registries and long histories | Differences, chunks, and heads that start from a trusted one |
| Orders that are valid only while routine | Order extension 135 |
| Countersignatures | The same order, logged again with one more signature. The gate takes a copy with more signers, and repeats its acceptance with it: a root head can overtake the copy, so only that link makes a revocation safe |
| Generated keys | The action `generate-key`, and an outcome link with the next key's own signature. A satellite holds one next key, because a link tries at most four secrets, and deleting another could destroy one that governance is registering |
| [Limits of principals](principal-limits.md) | Registry extension 4, by principal number. `Principal` keeps its encoding, which old operations fix |

## Room for the planned parts

These were sketched so that none needs another kind of change than appending a tag. None is built.

| Part | Sketch |
|---|---|
| Command sequences | An entry with the shared fields and a list of times and packets, under one signature. A command's identifier derives from the sequence's hash and its index, so a cancellation names it like any other. One chain link holds the outcomes of a range |
| Replacements, alternatives | Order extensions: the replaced identifier; a group, an index and a default. A selection is a control order with two signers |
| Attachments | An order extension with the file's digest |
| Endorsements | A finality mode of the committee with its endorsers, a block item and a flag in the log's record |
| Past epochs behind a Merkle root | The state keeps active logs and the root of closed ones, which `records_root` includes |

## Tests

`upgrade_flying_fleet_to_format_4` takes a fleet that a96668e5 has created through every step under load, with a burn on board of each satellite from
before the first step until after the last. After each step it executes one burn per satellite and cancels another. `tests/released` opens the data of all four releases.
