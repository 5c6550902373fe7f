# What a client believes

## Problem

Two of a center's seven validators may lie, and in a fork all seven may. P3 must hold against the newest root head that
the client can reach, not the one that its validator chooses to show. The check must cost little, since it runs for
every receipt.

## Decisions

**Receipts carry their own proof of extension.** A validator sends one `Tree` frame per block: the receipt and a prefix
proof at its own anchor size. If the client's anchor has that size, the check is about 40 hashes and no round trip.
Otherwise the client fetches the newer head, or asks for a prefix proof at its own size. Rejected: the client names its
anchor size in each submission. The validator would then build one proof per distinct size on its hot path, and a client
could choose sizes that miss every cache. Not measured.

**A stale answer is rebuilt, not refused.** A center that is cut off from the root answers under an old head for hours.

| Option | Why not, or why |
|---|---|
| Refuse answers under an older head | every read at that center fails for hours, although the data is right |
| Push the client's head to the validator | makes clients a second path for root blocks; a test harness that reaches all centers would then shorten the very wait that it measures |
| Rebuild the proof locally (chosen) | two prefix proofs, at `index` and `index + 1`, hold every hash of the inclusion path in the anchored tree; the result goes through the ordinary `EntryProof::verify` |

**Unproven answers are counted.** Absence needs 5 validators: a ground-final entry is held by 3 honest ones, and any 5
include one of them. A refusal needs 3. The next sequence number is the largest *proven* one among 5 answers. With the
first answer alone, a lagging validator returns an old number, and a second `orbital submit` of equal text is silently
taken for a retry of the first (`log_equal_entries_again_when_validators_hide_the_last_submission`).

**Signing is late and final.** A submission gets its sequence number only when the send window has room. Until then it
can be refused or moved to a new epoch with certainty. Afterwards it is signed again only with proof that it cannot be
logged: another submission holds its number, or validators that hold the closing entry do not have it. Otherwise the
caller gets `UnknownResult`. Rejected: signing again after 3 refusals. A faulty validator can keep the later, already
signed submissions and log them once the gap is filled.

**Certificates are compared by sample.** Comparing every receipt with its predecessor needs a prefix proof per block and
process, which roughly doubles a quiet client's requests (an estimate). The client compares the newest certificate of
each validator once a second, equal sizes always, and every tree with the anchor.

## Bugs that tests found

- *Absence over certified state.* The message definition said that `FindCommand` lists certified entries. A validator
  that has signed a checkpoint but not yet collected the receipt then denies a ground-final entry, and the quorum
  argument fails: `approve` right after `issue` said "not found" in 4 of 5 runs on a loaded machine. Such answers must
  cover committed state.
- *Wrong voters after a re-keying.* While an epoch was closing only its old keys counted, but the same machines already
  answered under new keys, so pending submissions timed out. Either set now counts, and an answer of absence counts only
  from a validator that holds the closing entry.
- *Retired keys were refused outright.* After a forced close a subscriber could not reach any validator, although
  everything that it needed carries a proof. A client now talks to a key of any epoch, and counts only current ones.
- *`unavailable` read as "not found"*, first because the client's head was older than the anchor, and again on real
  processes for an orphan whose validators were still fetching the winner.
- *A ruling was retried as if it were a failure*, so a submission to a closed epoch ended only at the request timeout.

Found by reading, then fixed: a subscriber whose position equalled the winner's size moved on to the next epoch without
learning that its entries had lost; `wait_until_ruled` could return the winner's entry in place of the awaited one; a
validator could delay `command status` for minutes by naming 1,024 false locations.

Five mutants (`mutants/client-*.patch`) remove one rule each, and each makes its test fail.
