# A spliced history proof omitted the approver whose signature let a burn run

**Found by** an independent tester (a model). Without the link that held the countersigned copy, the verifier took the first approval from the ledger, and the file was complete.

**Cause.** An outcome does not name its copy, and links before the period were optional.

**Fix.** The proof holds every link from a run back to the last one with a copy of that command, or to a statement that was logged before its issue. A break gives the gap `missing-admission`.
Naming the copy in the outcome would keep files smaller, but would not protect the chains that exist.

**Cost.** A file grows by the links between a command's admission and the period. A file of version 1 that lacks them has the gap.

**Test.** `name_gap_without_link_of_countersigned_copy_also_in_file_of_version_1`, and the property test beside it.
