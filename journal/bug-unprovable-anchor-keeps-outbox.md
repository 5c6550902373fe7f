# An outbox kept its entries under an invented anchor

**Found by** the promise check, in the step `hacked-center`.

**Symptom.** The root anchored a tree that a hacked center had invented. 5,538 forwarded digests and 140 durable entries were never logged elsewhere.

**Cause.** The outbox released nothing without a proof, but the timeout for proofs ran only in a closed epoch. This one stayed active.

**Fix.** The timeout runs whenever the anchor covers a receipt, and then requeues every entry of that log. It runs only while some center
answers, so an outage of the submitter's own network repeats nothing. The hacked center's receipts cannot be compared with the anchor, so the ordinary failover leaves it.

**Cost.** Anchored entries are logged twice if their center and its mirrors are down for six timeouts while another center answers.
A center that gives receipts and never anchors still looks like one that is cut off from the root; its entries wait for `close-epoch`.

**Test.** `log_entries_under_invented_anchor_of_active_epoch_at_other_center`.
