# Overlapping burns were approved without consent

**Found by** an independent tester (a model), and in a review. The new approval of a voided burn skipped the check. So did, in effect, any approval whose lookup failed.

**Cause.** Two interfaces each decided by `was_approved`, which stays true for a void approval. Both ignored that a list was incomplete, and the client even dropped the conflicts whose reports it could not load.

**Fix.** `needs_conflict_check` decides for both. A center that does not answer is read from its mirror, the listed entries go into the reports, and a center that neither source has listed needs consent. A server with an incomplete catalog asks the validators.

**Rejected,** by reading. Consent whenever a center is down: for the length of an outage operators would pass the option always, which also waives the conflicts that are known.
Consent in the order, checked on board: a partition hides the other approval from both signers, so the gate could only hold one of two approved burns until a further pass, and miss it.

**Cost.** One read of a mirror per satellite while a center is down. Approvals that a partition keeps from the mirror still miss each other. Simultaneous ones needed [a later fix](bug-simultaneous-approvals-miss-conflict.md).

**Test.** `check_conflicts_again_once_an_approval_is_void` in `orbital-history`, and `find_conflict_of_stopped_center_at_its_mirror` in `tests/client_cli`.
