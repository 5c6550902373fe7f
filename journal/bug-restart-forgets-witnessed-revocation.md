# A restart forgot a witnessed revocation

**Found by** an independent tester (a model), by reading. A test confirmed it.

**Cause.** A satellite stored a witness certificate only with its next vote or head. After a restart before that, the gate no longer saw the block's revocation, and would start the revoked key's command.

**Fix.** The satellite writes its state whenever a newly witnessed block has another registry than the last.

**Cost.** One write per witnessed change of the registry. No format changes.

**Test.** `witness_vote::keep_a_witnessed_revocation_across_a_restart` in `orbital-root`.
