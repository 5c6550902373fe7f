# `relog` copied an entry that a fork's culprits had invented

**Found by** an independent tester (a model).

**Symptom.** Five validators changed the text of an operator's entry and certified the result. After the fork, `relog` made that text
root-final at an honest center, under its own valid signature.

**Cause.** `relog` read leaves, which have no signature, and trusted the branch's certificate.

**Fix.** The new request `ReadBranchSubmissions` returns signed submissions with a proof of their leaves. An entry is copied only if its
submission is for that log and verifies under a key with which its author has had the required role. No proof covers a signature, so a
faulty holder could suppress a genuine entry with a damaged one. The client therefore asks every holder before it rejects an
entry, and the cursor keeps the rejected ranges, which each later call tries again and reports.

**Wrong guess.** The existing `GetSubmissionSignature` is not enough: the signature covers all 64 bits of the stream identifier, a leaf
has 24, and only the active branch at the log's own center answers it.

**Cost.** One new request, so validators must be upgraded before `relog`. One signature check per submission.

**Tests.** `copy_only_entries_that_their_author_has_signed` and `copy_rejected_entries_once_any_holder_shows_their_signature` in `orbital-client`.
