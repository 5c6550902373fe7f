# Equal entries of two processes became one if their stream tags collided

**Found by** a review of the documented limits. **A part of it is open.**

**Symptom.** Two processes with one key sign equal entries under one sequence number, and their [24-bit tags](shared-keys.md) are equal: once in 16.8 million such races. Both get a receipt for one entry.

**Cause.** Validators refuse the loser, because its signature differs. The loser does not trust one validator, looks at the leaves, and finds its own tag and entries.

**Fix.** After such a refusal in the current epoch, the Rust client also asks a quorum for the logged signature, which covers all 64 bits of the stream, and signs again if it is not its own.

Python asks its server for that signature. If it differs, the result is unknown: signing again on one server's word would let that server cause a duplicate.

**What remains.** No proof covers a signature. A collision still merges two submissions if a faulty validator or HTTP server confirms it, and in Rust after the end of an epoch or the
restart of a durable submitter. A wider tag would change every leaf, which satellites on 10e8ad4 decode. Without one, Python has no fix: both submissions give the same leaves and so the same proofs, and its only server knows both signatures.

**An attempt.** The commit "Try confirming each receipt's signature with a quorum" asks for the last signature of every committed run. With it the open test's two entries are logged, and the other mock tests of submission pass.
It was measured with `nominal.toml` cut to 5,000 entries/s, 20 clients, no reads and 6 s, with `--no-root`, in a development build on an overloaded machine, alternately:

| | Median latency, ms | p99, ms | Client's cores, first run |
|---|---|---|---|
| Without | 45, 53, 58 | 262, 113, 166 | 0.13 |
| With | 67, 70, 74 | 569, 208, 126 | 0.21 |

The next commit removes it. Every valid receipt would also need a quorum that is still up, which no fault test was run against, and the other triggers would remain.
Not built: confirm only a stream's first submission that way, and derive the tag of its later ones from that sequence number.

**Cost.** One query for each submission that such a lookup finds. Those that have lost their number need none.

**Tests.** `log_equal_entries_of_two_processes_whose_stream_tags_collide` and `test_return_no_entry_of_other_process_whose_stream_tag_collides`. `reject_receipt_for_equal_entry_of_process_whose_stream_tag_collides` is expected to fail.
