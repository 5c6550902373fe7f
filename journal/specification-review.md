# Review against specifications and libraries

A model that wrote none of the code compared it with the texts and library sources below, and followed untrusted integers
and lengths from each network input. The release build aborts on overflow, so one unchecked addition is a remote crash.
The method was reading; tests were written only for the findings. Nothing here is a proof.

## Findings

Each was fixed. Unless the row says otherwise, its test fails without the fix.

| Finding | Consequence | Test |
|---|---|---|
| Pipelined blocks are validated together, so a child was checked against the sequence numbers of an *invalid* parent. `zip(u64::MAX..)` overflows on its first item. | One faulty leader aborted every follower with two messages. | `refuse_child_of_block_with_maximum_sequence_number` |
| The event stream waited for an error variant that subscriptions never return. | The `orphaned` event was never sent. Subscribers got a retryable error and reconnected. | `report_orphaned_entries_to_subscriber` |
| Catch-up checked a peer's records against the tree, which does not cover client signatures. | One faulty source could leave invalid signatures in an honest validator's log. | `store_original_signatures_despite_two_peers_and_revoked_client`, not run without the fix |
| Keys were summed per message before `aggregate_verify`, and blst rejects a key at infinity. The draft's `AggregateVerify` validates each key, not the sum. | Two satellites registered with `P` and `-P`, alone at one height, made valid votes aggregate to an invalid certificate. Replicas do not verify the certificates that they form. | `accept_aggregate_with_group_whose_keys_cancel` |
| Note signatures were collected under ZIP 215. Go's `note.Open` rejects a note if any known key fails, and its Ed25519 is cofactorless (not confirmed in its source). | One faulty validator made every note with its signature unusable. | `reject_note_signature_that_only_zip_215_accepts` |
| The reverse in Python, where OpenSSL is cofactorless. The fallback takes about 55 ms, on a loaded machine. | One faulty validator made every receipt with its signature unverifiable. | `test_accept_signature_with_torsion_component` |
| Python accepted `0.5` and `false` as an index. | A proof verified with a position that does not exist. | `test_reject_index_that_is_not_an_integer` |
| Only a center's newest validator set is validated, and one operation could add two. | The first could anchor without proofs of possession or a minimum size. It took a governance quorum. | `reject_operation_that_opens_two_epochs_of_one_center` |
| On TCP, fill also consumed the leading zero of the next header (telemetry, APID below 256, no secondary header). | Wrong digests, or a closed connection. | `keep_leading_zeros_of_header_after_padding` |
| ION stops at `q`, and accepts `d contact 0` and `d contact -1`. | Extra contacts; a valid file refused. | `ignore_lines_after_quit_command` and the next one |
| A new key file was not synced. | A power loss could erase a registered key. | none: key files bypass the simulated disk |

The first three sit between two components that are each correct and tested alone. Fuzzing the decoders could not find the
crash, because it needs two well-formed messages of which the second names the hash of the first.

## Left as it is

- A subscriber that resumes *after* the root's ruling sends only a position. It is told about entries beyond the epoch's
  end, but not about those that the winning branch replaced. The OpenAPI document says so.
- After fill on TCP, telemetry of APID 0 to 31 without a secondary header can still parse at two offsets. Capture files
  resolve this from the next packet, which a live stream cannot wait for.
- borsh preallocates at most 1 MiB for an announced length, but a one-byte entry decodes to tens of bytes. Frame limits
  bound this, and only authenticated peers reach such a decoder.
- The HTTP server limits requests and subscriptions, but not connections that have not authenticated.
- Configuration, genesis and proof files are written in place, without a sync.

## What was compared

| Code | Source opened | Result besides the findings |
|---|---|---|
| Ed25519 tables | ZIP 215; ed25519-zebra 5.0.1 single and batch verification; curve25519-dalek 5.1.1 batch compression | Equivalent. The tables accept only if `s` is canonical and `sB - kA` encodes to `R`, which implies the cofactored equation, and leave every other case to the library. A reduced scalar leaves no carry. |
| BLS | draft-irtf-cfrg-bls-signature-05, sections 2.4 to 3.3; blst 0.3.17 | Keys and signatures get subgroup and infinity checks, signers are distinct, and batches use nonzero 64-bit multipliers. Equal messages are allowed with proofs of possession. |
| Signed notes | C2SP `signed-note` and `tlog-checkpoint`; Go's `sumdb/note` | Conforms. Key names extend the origin instead of equalling it, since seven keys sign. |
| Merkle proofs | the steps of RFC 9162 section 2.1.4.2, as quoted by other implementations | No mismatch. Range ends below 2^63 keep appends from overflowing. |
| Plans | ION's `ionadmin.c` and `ion.c`; HDTN's `router.cpp` and `libcgr.cpp` | Units and key precedence agree. |
| Hostile lengths | borsh 1.9.0 | See above. |
| Archive | the sync option of object_store 0.14.3 | Directory archives enable it. |
| Python verifier | `crates/protocol`, check by check | No forged status found. |

Read without opening a specification, with no further finding: batched SHA-256 and its padding; the TLS verifiers; the link's
tags, counters and freshness rule; space packet headers and the hazard rule; the order of writes, syncs and renames in the
write-ahead log, entry log, state files and record directory, with their handling of `O_DIRECT`, a full disk and a failed
sync; and the message handlers of the ground and root protocols, the sequencer, the courier and the on-board gate.

Not reviewed: the console, search block files, the scrubber's repair, the S3 protocol, the OpenAPI schemas and `harness/`.
