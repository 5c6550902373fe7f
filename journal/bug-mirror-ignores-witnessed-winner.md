# A mirror proved nothing while a fork's winner was only witnessed

**Found by** a review, and reproduced on real processes.

**Symptom.** Witness votes made one branch root-final. Until a final head followed, a mirror on the other branch refused every read of a losing entry.

**Cause.** Reads took the witnessed anchor as root-final, and the replicator knew only the final head's. So the mirror lacked the winning leaf for a proof of `orphaned`.
With the shorter branch it could not build the evidence for `contested` either.

**Fix.** A copy that consensus does not write follows the first root-final anchor that it lacks: the head's, and then the witnessed one. For the latter it never leaves
a prefix that a final head has anchored, which can differ after `--override-locks`.

Passing the gateways' evidence to the mirrors was rejected: nobody may have built any, and `contested` would be out of date.

**Cost.** A mirror in a backlog ends one more fetch at an anchor, whose last chunk it takes from three sources.

**Tests.** `prove_losing_entry_at_a_mirror_while_the_winner_is_only_witnessed` on real processes; `follow_a_witnessed_anchor_unless_it_contradicts_a_final_one` in `orbital-transfer`.
