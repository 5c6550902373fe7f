# `executed` went back to `uplinked` for good after a satellite's key was replaced

**Found by** an independent tester (a model). A `set-satellite` operation took six hours to become root-final. Every outcome that was logged
meanwhile then read as signed with a replaced key, and the satellite never signed it again.

**Cause.** Root blocks have no time, so a key counts as replaced from the logging of the operation, which is only a lower bound.

**Fix.** Reports apply the history proof's rule: a link counts if the hash chain leads from it to a statement under a valid key (`LinkIndex`). The
catalog keeps starts and heartbeats for that. A lookup that meets such an outcome reads the target's later links from all centers.

Comparing the entry with the anchor at the change of committee was rejected, because no head proves an old anchor. Trusting the old key until the
first statement under the new one was rejected too: a leaked key could then forge `cancelled` after its replacement.

**Cost.** Between the change and the satellite's first logged statement under its new key, such an outcome is listed as unproven, and the command
reads as one that may have run. The lookup of a command with a forged outcome reads control entries for up to one request timeout.

**Tests.** `outcomes::keep_outcome_under_replaced_key_that_chain_confirms` and `ignore_outcome_under_replaced_key_outside_chain` in
`orbital-history`, and `read_chain_that_confirms_outcome_under_replaced_key` in `orbital-client`.
