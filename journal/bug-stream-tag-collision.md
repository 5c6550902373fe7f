# Equal entries of two processes became one if their stream tags collided

**Found by** a review of the documented limits. Fixed by [format 4](format-4.md).

**Symptom.** Two processes with one key sign equal entries under one sequence number, and their [24-bit tags](shared-keys.md) are equal: once in 16.8 million such races. Both get a receipt for one entry.

**Cause.** Validators refuse the loser, because its signature differs. The loser does not trust one validator, looks at the leaves, and finds its own tag and entries.

**First fix.** After such a refusal, the Rust client also asks a quorum for the logged signature, which covers all 64 bits of the stream, and signs again if it is not its own.

Python asks its server for that signature. If it differs, the result is unknown: signing again on one server's word would let that server cause a duplicate.

That left a faulty validator's receipt for the other process's entry, and the lookup after the end of an epoch.

**An attempt.** The commit "Try confirming each receipt's signature with a quorum" asks for the last signature of every committed run. With it the open test's two entries are logged, and the other mock tests of submission pass.
It was measured with `nominal.toml` cut to 5,000 entries/s, 20 clients, no reads and 6 s, with `--no-root`, in a development build on an overloaded machine, alternately:

| | Median latency, ms | p99, ms | Client's cores, first run |
|---|---|---|---|
| Without | 45, 53, 58 | 262, 113, 166 | 0.13 |
| With | 67, 70, 74 | 569, 208, 126 | 0.21 |

The next commit removes it. Every valid receipt would also need a quorum that is still up, which no fault test was run against, and the other triggers would remain.

**Second fix.** No stream starts with the tag of another process's directly preceding submission. A leaf that directly follows a stream's own, with its tag, is then that stream's, and its receipt needs no request.
Any other receipt is confirmed by its signature: a stream's first, one that overtakes its predecessor's, and a relayed one. The lookup after the end of an epoch is too.

- All validators are asked at once, and three equal answers suffice, so two silent ones add no delay. If answers differ, the majority of five decides.
- Validators on another branch also report another signature, and signing again would log the entries twice. So a quorum's trees are compared with the receipt first.
- Commands and governance operations are not confirmed. Their second copy has no effect, and an operation can revoke the key that would ask.
- A durable submitter keeps one tag for all its streams, and changes it once it sees another process use it.

**Wrong guess.** Deriving later tags from the first sequence number is unnecessary, and validators of 59c83e23 would refuse a continuation with another identifier.

**Third fix.** After a restart or a change of center, a durable submitter found the other process's leaves by its stored tag. Its identifiers now consist of the tag, a random 16-bit instance and a counter,
and the outbox stores the first two. The recovery reads the logged submission, checks its signature against three validators and its own key, and compares the instance.

- A stream that cannot be read within 5 s leaves the decision to the tag, as at validators of 59c83e23 or under a replaced key. Logging again instead would make a duplicate of nearly every such submission.
- Tag and instance collide once in 2^40 races. The remaining 24 bits are a counter, since random ones would repeat an identifier and revive an abandoned continuation.
- A changed tag was random and not stored, so a restart logged that submission twice. It is now derived from the stored values.
- Not built: syncing each identifier adds a sync to each race. Signing every possible identifier again gives a duplicate whenever the search ends too early.

It costs two round trips per submission that a recovery finds, at most eight, and a new kind of record in the outbox.

**What remained,** each in one of 16.8 million races of equal entries:

- A durable submitter recovers while it cannot read the stream.
- A faulty HTTP server confirms it. Python has no fix: both submissions give the same leaves and so the same proofs, and its only server knows both signatures. A wider tag would change every leaf, which satellites on 10e8ad4 decode.
- A faulty validator confirms it, and the other process is of 59c83e23, which does not avoid the previous tag.

**Last fix.** In format 4 a leaf holds all 64 bits, so a proof alone shows whose it is, and the requests for signatures and streams serve only format 3.
The submission asks for it with a flag, because leaves must follow from stored submissions alone. Python takes the format from genesis, or for an upgraded fleet from its server,
so there a faulty server can still claim format 3.

**Cost in format 3.** One round trip and seven small requests for a stream's first receipt. That is every `orbital submit` and every submission over HTTP, except commands.
Against a center of 59c83e23, with development builds on a loaded machine, alternately, the median of ten `orbital submit` runs was:

| Validators | Client of 59c83e23, ms | This client, ms |
|---|---|---|
| All up | 96 | 98 |
| Two paused | 453 | 467 |
| Two dead | 106 | 108 |

**Tests.** `crates/client/client/tests/client/stream_tags.rs`, `test_return_no_entry_of_other_process_whose_stream_tag_collides` and `test_start_no_stream_with_tag_of_previous_submission`.
