# Equal entries of two processes became one if their stream tags collided

**Found by** a review of the documented limits. **A part of it is open.**

**Symptom.** Two processes with one key sign equal entries under one sequence number, and their [24-bit tags](shared-keys.md) are equal: once in 16.8 million such races. Both get a receipt for one entry.

**Cause.** Validators refuse the loser, because its signature differs. The loser does not trust one validator, looks at the leaves, and finds its own tag and entries.

**Fix.** After such a refusal in the current epoch, the Rust client also asks a quorum for the logged signature, which covers all 64 bits of the stream, and signs again if it is not its own.

**What remains.** No proof covers a signature. A collision still merges two submissions if a faulty validator confirms it, in the Python client, which has one untrusted server, and after the end of an epoch or the
restart of a durable submitter. A wider tag would change every leaf, which satellites on 10e8ad4 decode. Asking a quorum after every receipt would double the latency.

**Cost.** One query for each submission that such a lookup finds. Those that have lost their number need none.

**Tests.** `log_equal_entries_of_two_processes_whose_stream_tags_collide`. `reject_receipt_for_equal_entry_of_process_whose_stream_tag_collides` is expected to fail.
