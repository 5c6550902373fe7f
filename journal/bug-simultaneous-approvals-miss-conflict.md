# Simultaneous approvals of overlapping burns both passed

**Found by** a review; [the earlier fix](bug-approval-skips-conflict-check.md) named it as a limit. Each approver read the other burn as unapproved, so both burns were approved without consent. Two threads of Python showed it on real processes.

**Cause.** The check and the submission are two steps, and nothing ordered them between clients.

**Fix.** A client announces its commands to every gateway, then reads the conflicts, and then asks the gateways whether an unapproved rival is announced. Each order is logged before its announcement, so a client that misses the other's order has
announced before the other reads. Of two that see each other, the one with the higher identifier withdraws, and the other waits up to 5 s for that. A refused approval withdraws its announcement, and any other expires after two minutes.

| Rejected, by reading | Why |
|---|---|
| Consent in the order, and a gate that holds an overlap | Order and consent have different signers. The gate could only hold one of two approved burns until a further pass |
| Checking again after the approval, and cancelling | Both clients can see each other, and leave no burn. A server cannot sign the cancellation |
| An intent in the ledger | A server cannot sign that either, and each campaign would be logged once more |
| Announcements at a quorum of validators | It would tolerate a faulty node. But the check guards against mistakes, since any approver can consent, and a validator's read path has no state of this kind |

**Limits.** It needs format 5, and one gateway that hears both clients and does not restart between them. A partition thus still hides an approval. One owner's untimed commands are a queue on purpose.

**Cost.** An approval without consent takes one more round trip to the gateways, and two if it has an unapproved rival. A silent gateway adds 2 s to each. An approval that times out refuses its rivals for two minutes.

**Tests.** `approve_only_one_of_two_overlapping_burns_at_a_time`, `test_approve_at_most_one_of_two_simultaneous_burns`, `keep_announcement_until_its_withdrawal_or_expiry`.
