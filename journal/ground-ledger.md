# Admission, receipts, catch-up and fresh reads

## Strict blocks or filtering at apply time

A block could hold anything, with duplicates skipped when it is applied. That needs no state for validation, but the log
size after a block is then unknown until it is applied, and replaying a block is not idempotent: a submission skipped
for a gap can fit the second time. Strict validation against the parent lets each block state its log size. Restart,
catch-up and write-ahead log truncation all use that one number, and the log stores no consensus state.

## Fairness

A fixed limit per client either wastes the queue or fails with many clients. The dynamic threshold (a client may hold as
much as is still free) needs no client count and always leaves room for a newcomer.

**Bug found by a test.** Blocks were filled round-robin, but verification was first in, first out. A quiet client's
submission came last of 70. Verification now takes turns too.

## Censorship without view-change storms

Only the admitting validator knows that a submission is overdue, and one complaint replaces no leader. So it shows the
submission to all. Two things would then turn followers against an honest leader:

- A faulty validator shows a submission to followers only. So every recipient relays it to the leader.
- A submission waits behind a missing predecessor, or for its turn in full blocks. So the clock starts when the gap
  closes, and restarts whenever a well-filled block serves that client.

## Catch-up: three signatures, not a receipt

The first plan verified fetched records against a receipt. If two validators are down and all others have restarted, no
receipt exists until the lagging one signs, which it cannot do. Three matching signatures include an honest one, and
that suffices. `catch_up_when_own_vote_is_needed_for_any_receipt` covers it.

A consistency proof accepts a chunk that ends inside a submission, after which the rest can never be appended. A chunk
therefore proves its successor leaf, which must start a submission.

**Bugs found later.**

- A transfer could wait forever for a size that only a dead validator held. It now takes a newer target after 2 s
  without progress.
- Chunks were stored without checking client signatures, which the tree does not cover (found by review).
- An unusable chunk caused an immediate retry, which after a fork would have looped for hours (found by reading).
- With 60 kB entries, catch-up took 88 s for a few thousand entries, because each read loaded a whole group of 256
  leaves. The store now bounds a read by bytes.

## Fresh reads

A quorum round trip per read is exact, and costs 12 messages and a wait on the consensus thread per read (not built).
A lease costs nothing per read and allows 500 ms of staleness. "Heard from a quorum recently" is not enough: after a
pause, the socket buffers deliver old heartbeats that look new. So a heartbeat counts from the local time that it
echoes. Peers that overstate their log merely do not count.

**Bug found by an end-to-end test.** A validator that had signed a checkpoint but not yet collected its receipt denied
the entry, so an approval right after a command failed in 4 of 5 runs. Absence is now judged on committed state.

## Other bugs

- A pipelined block is validated even if its parent is invalid. A parent with sequence number `u64::MAX` made the
  child's check overflow and abort every follower (found by review, reproduced by a test).
- Receipts were stored only with a new root head, on the assumption that peers can supply one. After a restart without
  a quorum, acknowledged entries then read as pending for good. Each log sync now stores the newest receipt.
- While a fork awaited its ruling, no lease formed, so operators could not see that a command was contested.
