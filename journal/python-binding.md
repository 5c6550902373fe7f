# Python binds the Rust verifier, reads batch proofs, and signs again only on proof

## One verdict

The two verifiers disagreed on 28 of 252 mutations of one proof. Rust was right in all 28.

| Mutation | Cases | Python | Why Rust is right |
|---|---|---|---|
| An unknown field, such as `"status": "root-final"` | 13 | accepted | a reader of the file takes it as verified |
| `1.0` for an integer | 9 | accepted | other parsers round such numbers |
| A space in hexadecimal digits | 3 | accepted | it is not hexadecimal |
| Receipt signatures in reverse order | 1 | accepted | the format requires ascending order |
| Upper-case digits | 2 | rejected | the bytes are equal, and Python accepted them in other fields |

Agreement hides faults that both sides share, so the new test states the expected verdict of each mutation. We had assumed
that `deny_unknown_fields` makes serde strict. It also takes an array for an object: the released `orbital verify` accepts
`"view": [0, 0]`. The parser now compares the file with the JSON form of what it parsed.

| Option | Assessment |
|---|---|
| Repair the Python verifier | each new entry kind still needs two schemas |
| Bind the whole Rust client | needs a route to every validator, and a tokio runtime in the interpreter |
| **Bind the verifier and the encoders, and keep HTTP in Python** | chosen; it gives up an independent check of the formats |

Values cross as JSON text, so both sides use one parser. Tests link to the workspace's own build of the module, because
`pip install` would compile its dependencies again with other features.

## Retries

Four processes with one key failed in 346 of 465 calls, and a planned change of validators failed too. The Rust client
counts refusals from several validators. Python sees one untrusted server, which could log a submission and then refuse it.

| Option | Assessment |
|---|---|
| Sign again on a refusal | the server can make the client log twice |
| Ask for the proof of the entry that took the sequence number | does not show absence from a closed epoch |
| **Verify a tree size before signing; on a refusal, read the log from there** | chosen: the scan ends at the sequence number or the closing entry |

Four clients with one key then made 144 calls across a change of validators, with no error and no duplicate. The extra
proof has a cost: sequential submissions ran at 23 to 31 per second, and at 31 to 37 with the old client on the same server.

## Speed

One request and one certificate per entry gave 150 to 200 entries/s. The binding alone gained nothing: `get_entry` ran at
136 to 150 per second with the module's development build, against 199 to 226 before. All gain comes from batch proofs: 90,000
to 141,000 entries/s for reads, subscriptions and dense searches. All figures are from a loaded machine.

A batch reuses the last entry's ordinary proof, so statuses are still judged in one place. A plain range proof would have
sent every entry between two matches; compact ranges omit them. The server still reads and hashes those entries, so a search
that matches 25%, 3% and 0.8% of the log yields 69,000, 31,000 and 12,000 results/s. Raising that needs validators to prove
a list of indexes, which we did not try.
