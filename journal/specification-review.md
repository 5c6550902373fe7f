# Review against specifications and libraries

A model that wrote none of the code compared it with the texts and library sources below, and followed untrusted integers
and lengths from each network input. The release build aborts on overflow, so one unchecked addition is a remote crash.
The method was reading; tests were written only for the findings. Nothing here is a proof. A second model later opened the
texts that the first had not, and checked its verdicts: see [the second pass](#second-pass).

## Findings

Each was fixed. Unless the row says otherwise, its test fails without the fix.

| Finding | Consequence | Test |
|---|---|---|
| Pipelined blocks are validated together, so a child was checked against the sequence numbers of an *invalid* parent. `zip(u64::MAX..)` overflows on its first item. | One faulty leader aborted every follower with two messages. | `refuse_child_of_block_with_maximum_sequence_number` |
| The event stream waited for an error variant that subscriptions never return. | The `orphaned` event was never sent. Subscribers got a retryable error and reconnected. | `report_orphaned_entries_to_subscriber` |
| Catch-up checked a peer's records against the tree, which does not cover client signatures. | One faulty source could leave invalid signatures in an honest validator's log. | `store_original_signatures_despite_two_peers_and_revoked_client`, not run without the fix |
| Keys were summed per message before `aggregate_verify`, and blst rejects a key at infinity. So does the draft since version 05; we deviate on purpose (see the second pass). | Two satellites registered with `P` and `-P`, alone at one height, made valid votes aggregate to an invalid certificate. Replicas do not verify the certificates that they form. | `accept_aggregate_with_group_whose_keys_cancel` |
| Note signatures were collected under ZIP 215. Go's `note.Open` rejects a note if any known key fails, and its Ed25519 is cofactorless. | One faulty validator made every note with its signature unusable. | `reject_note_signature_that_only_zip_215_accepts` |
| The reverse in Python, where OpenSSL is cofactorless. The fallback takes about 55 ms, on a loaded machine. | One faulty validator made every receipt with its signature unverifiable. | `test_accept_signature_with_torsion_component` |
| Python accepted `0.5` and `false` as an index. | A proof verified with a position that does not exist. | `test_reject_index_that_is_not_an_integer` |
| Only a center's newest validator set is validated, and one operation could add two. | The first could anchor without proofs of possession or a minimum size. It took a governance quorum. | `reject_operation_that_opens_two_epochs_of_one_center` |
| On TCP, fill also consumed the leading zero of the next header (telemetry, APID below 256, no secondary header). | Wrong digests, or a closed connection. | `keep_leading_zeros_of_header_after_padding` |
| ION stops at `q`, and accepts `d contact 0` and `d contact -1`. | Extra contacts; a valid file refused. | `ignore_lines_after_quit_command` and the next one |
| A new key file was not synced. | A power loss could erase a registered key. | `sync_content_before_rename_and_directories_after_it` |

The first three sit between two components that are each correct and tested alone. Fuzzing the decoders could not find the
crash, because it needs two well-formed messages of which the second names the hash of the first.

## Left as it is

- A subscriber that resumes *after* the root's ruling sends only a position. It is told about entries beyond the epoch's
  end, but not about those that the winning branch replaced. The OpenAPI document says so.
- After fill on TCP, telemetry of APID 0 to 31 without a secondary header can still parse at two offsets. Capture files
  infer it from the next packets, which a live stream cannot wait for.
- borsh preallocates at most 1 MiB for an announced length, but a one-byte entry decodes to tens of bytes. Frame limits
  bound this, and only authenticated peers reach such a decoder.
- The HTTP server limits requests and subscriptions, but not connections that have not authenticated.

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

Read without opening a specification, with no further finding: batched SHA-256 and its padding; the link's tags, counters
and freshness rule; and the message handlers of the ground and root protocols, the sequencer, the courier and the on-board gate.

Not reviewed: the console, search block files, the S3 protocol, the OpenAPI schemas and `harness/`.

## Second pass

### Findings

Each was fixed, and its test fails without the fix.

| Finding | Consequence | Test |
|---|---|---|
| Configuration, genesis, proof and report files were truncated and written in place, without a sync. A key file's new ancestor directories were not synced. | A crash or a full disk could empty a file, including a governance operation that already had signatures. | `keep_old_text_for_concurrent_reader`, `sync_content_before_rename_and_directories_after_it` |
| A directory's name was synced only by the process that created it. fsync(2) promises nothing for a name until its parent is synced. | After `mkdir data`, or a kill between `mkdir` and the sync, a power loss was allowed to drop acknowledged data. Not observed. | `sync_name_of_existing_directory` |
| The read-only paths opened their files with `O_RDWR`. | `orbital audit` and `orbital store backup` failed on a write-protected copy. | `read_write_protected_log_and_state` |
| After fill, a capture took the first alignment that one valid header follows. Only 3 bits of a header can be invalid, so in a large file a wrong alignment often passes. | Wrong counts or an error for telemetry of APID 0 to 31 without a secondary header. | `align_after_padding_in_large_captures` |
| Gaps were counted among idle packets, and between the telemetry and telecommands of one APID. | Gaps where no packet was lost. | `count_no_gap_among_idle_packets_or_between_packet_types` |

The sync tests read the order of system calls from `strace`. They do not cut the power.

A plain rename would have broken uses that worked: `/dev/stdout`, a symbolic link, a bind-mounted file, a writable file in a
write-protected directory. It would also have changed the owner of a service's file that root edits. `durable_file` keeps
the owner and mode, and overwrites in place where a rename cannot do the same job.

The alignment was measured on generated captures of 1,000 packets, a fifth of them after fill. The mixed captures draw from
seven header types that were chosen to imitate each other when shifted by a byte.

| Rule | Misread captures: APID 0, 5 or 8 | Mixed |
|---|---|---|
| First alignment that one header follows | 600 of 600 | 200 of 200 |
| A header seen before, then the longest chain of up to 4 packets | 0 | 10 |
| The longest chain, then a header seen before (chosen) | 0 | 5 |

The earlier test passed because its file was shorter than any misaligned length field. The standard has no zero fill, so no
rule can always be right.

### Deviations that stay

- **BLS.** The first pass said that the draft validates each key and not their sum. That is wrong since version 05, whose
  `CoreAggregateVerify` rejects a group that sums to infinity (step 13). Following it would let two satellites invalidate a
  certificate again. With proofs of possession, such a group consists of colluders who could sign the message anyway.
  `docs/protocol/formats.md` now states the rule for other verifiers.
- **Hazard rules** ignore the secondary header flag, which section 4.1.3.3.3.3 makes static per APID. Checking it would
  change the table's format and the class of logged commands. The manual now requires flight software to check it. Its
  example rule used offset 0, where PUS has flags and not the service; it now shows a PUS rule and warns against whole APIDs.
- **ION** ignores an overlapping contact, truncates fractions, runs `r` and stops at `t`. Reading these differently would
  change the digests of existing plans, so the manual lists them.
- **TLS 1.3** allows one raw key per `Certificate` message. rustls and our verifiers ignore further entries. Only the
  first is verified and used.
- **Signed notes** use Ed25519. The current `tlog-checkpoint` recommends ML-DSA-44 and allows others.

### What was compared

| Code | Source opened | Result besides the findings |
|---|---|---|
| Packets, hazard rule, mission gate | CCSDS 133.0-B-2 sections 4.1.3 and 4.1.4, in a third party's text conversion | Field positions, version, flags and length agree. |
| PUS | The packet layout in `spacepackets-py` and the service numbers in `spacepackets-rs`. ECSS-E-ST-70-41C itself was not available. | No code parses PUS. |
| Ed25519 | RFC 8032 sections 3.4 and 5.1; ZIP 215 | `S < L` is enforced, and `k` hashes the encodings as received. Registered keys must be canonical and not of small order. |
| Storage | Linux man-pages 6.03: fsync(2), rename(2), `O_DIRECT` in open(2), `F_SETFL` in fcntl(2), flock(2); tempfile 3.27.0 | A written file stays open until its sync, so write-back errors reach it. Every sync error is fatal, `ENOSPC` too. Direct I/O aligns address, offset and length to 4 KiB, and is followed by `fdatasync`. Nothing uses `fallocate`. |
| TLS | draft-ietf-tls-oob-pubkey-11, a late draft of RFC 7250, sections 3 to 6; the TLS 1.3 text on raw keys and `CertificateVerify`; rustls 0.23.49; tokio-rustls 0.26.6 | Both sides require raw keys and cannot fall back to X.509. Keys are bound by the registry, and checked again on open client and gateway connections. Writes are flushed, and rustls renews traffic keys. |
| Merkle proofs | draft-ietf-trans-rfc6962-bis-42, a late draft of RFC 9162, all algorithms of section 2.1 | No mismatch. Equal sizes, which the text leaves undefined, need an empty proof and equal roots. |
| Signed notes | C2SP at `5ba5ee8`; `note.Open` and `ed25519.Verify` of Go 1.19 | The first verdict holds. Go compares the encoding of `sB - kA` with `R`, as `verify_cofactorless` does. |
| BLS | the draft's repository at `c07d564`; blst 0.3.17 | The domain tags and `KeyValidate` agree. One verdict was wrong; see above. |
| Plans | ION at `61b6bb3b2`, with `rfx.c`; HDTN at `ad79ba06` | Units and key precedence agree. ION has more differences; see above. |

## Third pass: repair symbols, dictionaries and orbits

Another model that wrote none of the code read the link, the pass budget, `xtce`, campaigns and the input side of `orbits`.
Each test below failed before its fix.

| Finding | Consequence | Test |
|---|---|---|
| Cancellations for other satellites shared the carriage budget, which can end after 12 KiB. | A carrier left with a command but without its cancellation, on an idle link. They now get 8 KiB more; an exemption would let one operator fill every pass. | `carry_bounded_number_of_cancellations_beyond_pass_budget` |
| A restriction on a header parameter also assigned an argument of the same name. | The approver read `reset()`, without the argument. | `never_hide_an_argument_that_has_the_name_of_a_parameter` |
| `useCalibratedValue="false"` was ignored. | Opcode 6 got the name of opcode 3. | `never_calibrate_the_raw_value_of_a_restriction` |
| Nonzero padding removed a command from the candidates. | One bit turned an ambiguous `delete_file` into another command without a warning. | `report_ambiguity_despite_nonzero_padding` |
| A calibrator outside the encoding, and a size without `FixedValue`, were ignored. | Uncalibrated values; strings without their padding. | `reject_calibrator_outside_the_encoding` and the next one |
| Member paths, attribute counts, inheritance and descriptions of aggregates had no limits. | A 200 kB dictionary overflowed the stack. Five aggregates of 12 members printed 3 MB. | `reject_deep_member_path` and the three before it |
| A decay was only sought after the start. | A satellite that decayed at hour 59 was in orbit again at hours 249 to 256, and others at each apogee for a day. | `report_decay_that_precedes_the_start` |
| An object that its catalog had renamed counted twice. | A nonexistent satellite, and shifted node numbers. | `never_count_renamed_object_as_two_satellites` |
| The `units` attribute of an XML OMM was ignored, unlike the unit in KVN. | Radians were read as degrees. | `check_units_attribute_of_xml` |

The first fix of the decay took 64 samples since the epoch, and missed a perigee that had only just become too low. The last
orbit is now sampled separately. The 150 commands of ten third-party dictionaries have the same summaries before and after
these changes; the comparison of bytes with Yamcs was not repeated.

| Code | Source opened | Result besides the findings |
|---|---|---|
| Repair symbols | raptorq 2.0.1: the decoder, and the solver's assertions | Headers bound a group to 32 segments and 13 symbols, and all symbols get one nonzero size before the library sees them. 100,000 cases of `decode_any_symbol_set_without_panic`, about half with forged symbols, gave no panic and took 63 s of CPU. A peer can cause one solver run per frame. |
| Frame encryption | none | Keys depend on the direction and the network, the whole cleartext prefix is associated data, and each endpoint has its own random nonces. |
| Pass budget | none | Votes, heads, a peer's own cancellations and a gateway's commands for the peer never depend on it. |
| XTCE | Yamcs's `ArgumentTypeProcessor`, `NumericCalibratorProc` and `MetaCommandContainerProcessor`; not the schema | The calibrator's direction and rounding, the order of inherited entries, locations and fixed values agree. Entities and trailing bytes are refused. |
| Campaigns | none | The identifier covers every order through a hash chain, and the review decodes the signed bytes. |
| Orbits | the `sgp4` crate: catalog numbers, epochs, sidereal time and assertions | Alpha-5 skips I and O, years run from 1957 to 2056, and the resonance state only moves forward. Other frames, time systems and theories are refused. |

Left as it is:

- A packet that is exactly one command, and another one but for its length or an unlabeled value, is shown as the first.
- If a restriction assigns one member of an aggregate, the other members are fixed at their defaults and are not shown.
- Very long names or labels are still copied for each use. A dictionary is at most 8 MiB, and governance registers it.

Four changed fault tests were compared with their earlier versions:

| Test | Verdict |
|---|---|
| `execute_burn_after_outage_only_if_briefing_gateway_reaches_every_center` | Stricter on safety. One case changed from executed to not executed, which is the intended cost in availability. It now also requires the earlier acceptance and the terminal outcome. |
| `test_show_unknown_without_center_or_gateways` | It had lost the forecast of the uplink, which moved to the dialog. Restored. |
| `test_follow_burn_and_download_its_proof` | As strict: mission time replaces wall time, without the second of tolerance. |
| `test_show_gain_and_execute_over_extra_passes` | As strict: the gate reports `accepted` only for a command that waits, and `executed` has the same deadline. |
