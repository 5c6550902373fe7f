# A list read as complete without the orphaned entries of a slow holder

**Found by** a review; [the earlier fix](incomplete-copies.md) named it as a limit. An orphaned entry can be on one validator. If that took over 0.5 s, the list lacked the entry and named no unread log. A server could pass it for good.

**Cause.** A holder's timeout was taken for an empty list.

**Fix.** `ControlPage` names a holder that has not answered. The follower reports the log as unread, and reads its entries outside the anchor again once every holder answers. After one such read, a later outage hides nothing, and is not reported.

**Rejected,** by reading. Failing the read, or counting the center as unread for each command: one dead validator would turn every unapproved burn into "may have run". Reading again at each request: an outage would repeat hours of entries every few seconds.

**Cost.** If a fleet has ever cut off an epoch, a new reader's lists are incomplete while any validator is down. `history` warns, and still exits 0. A holder that always takes over 0.5 s is always named, and never read.

**Test.** `name_silent_holder_of_a_closed_log_until_its_orphaned_entries_are_listed`.
