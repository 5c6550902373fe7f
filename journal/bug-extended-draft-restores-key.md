# An extended draft could restore a revoked key

**Found by** a review. A file registered a key, another operation revoked that key, and `governance draft` then appended an action to the file without an error.

**Cause.** Appending gives the whole file the current sequence and time. The earlier actions were checked only under those, so no revocation or later draft overrode them.

**Fix.** `draft` first checks the file under its own sequence and time, and refuses to extend it if an action is overridden or the draft has expired.

**Rejected.** Keeping the first sequence and time: an operation drafted meanwhile could then override the appended action, even a revocation.

**Test.** `governance_preconditions::refuse_to_extend_draft_whose_key_was_revoked_meanwhile`.
