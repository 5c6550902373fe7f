# A center on old disks kept acknowledging below a known anchor

**Found by** a review, and reproduced in a test.

**Symptom.** Seven validators restarted from old disks, heard nobody for 3 s, and committed a block. A root anchor beyond their logs then stopped nothing. They gave receipts for
entries that could never become root-final, until the log had the anchor's size and showed the fork.

**Cause.** The check of the disks ended with the first commit, because a running validator is often behind some certificate.

**Fix.** It now stops once five validators, itself included, have reported a smaller log in heartbeats that echo a time after the certificate became known. Three honest
signers hold every certificate, so a center with current disks cannot produce those five. It resumes as after a start, once three peers hold the entries.

**Cost.** The shorter branch of a fork stops growing once it knows the other one's certificate, so the evidence must come from a holder of the longer one.

**Tests.** `stop_signing_at_an_anchor_that_arrives_after_the_center_has_resumed` on real processes, and `stop_signing_at_a_certificate_that_arrives_after_a_commit`.

## Still open: the 3 s

A center that hears no mirror resumes after 3 s. To its validators, seven old disks and seven current ones look the same. Any rule that waits for a mirror therefore also
stops an intact center after a power loss during an outage of the WAN, and the ground must keep logging then. A longer timeout only moves the limit.
`sign_nothing_on_old_disks_while_the_mirrors_are_unreachable` is expected to fail.
