# Timestamps and exports

## Problem

In a trial by a model, a second fleet that was backdated by ten months took 21 s to make, and its proof verified. Every time in a proof rested on the operator's own keys, and
`verify` did not even say whose genesis it had used.

## What is stamped

| Option | Result |
|---|---|
| The proof file, when it is exported | Shows only that the evidence existed after the dispute began |
| Each center's checkpoints | Minutes earlier than a root head, but one request per center, and the checkpoint can be orphaned |
| **Root heads, as they arrive** | One request covers all centers, and a missed head is covered by the next |

A proof is usually under a far newer head than the first one that covered its entry, and blocks are not kept. A prefix proof between the two anchors connects them in a few
hashes. The verifier checks no signature of the fleet for this, so a fleet's keys cannot move the time.

## Where tokens live

In the ledger they would be replicated. But finding the earliest one for an entry would need a new index in every validator, the stamping key would need write access, and each token would
cause the next anchor. They are files with sortable names instead, and a binary search finds the earliest. The cost is that the operator must back them up.

Proof files reject unknown fields, and released verifiers must still read them. So the timestamps are a second file, which also serves all three kinds of proof with one format.

## Libraries

`x509-tsp` 0.1 was the obvious choice. It decodes `genTime` with the X.509 type, which rejects the fractions of a second that RFC 3161 allows; it verifies nothing, and it needs
older `der` and `cms` crates. The token is therefore walked with `der`, and `rustls-webpki`, which TLS already uses, checks the signature and the chain. The tests take tokens of
`openssl ts` with RSA, P-256 and P-384 keys, and `openssl ts -verify` accepts the stored token.

## The report

A reader believes the report and not the JSON, so an edited report must fail. `verify` derives it again and compares. That fixes its text for good, hence the version in its first line.
