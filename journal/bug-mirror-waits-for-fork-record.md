# Mirrors copied a conflicting branch only after the root had recorded the fork

**Found by** an independent tester (a model), in one fault run. The forked center was rebuilt before that record, and its losing branch was lost.

**Cause.** Branches were listed and copied only for a log with the status `forked`, which takes hours.

**Fix.** A receipt that is proven to differ from the certified entries of the copy is fetched at once, as a branch beside the log. Records that do not fit the log make the next fetch start with the search that gives this proof.

**Cost.** At most four branches are copied before the root's record, since a branch that still grows would take the room of all others. A copied branch that then wins is fetched again.

**Still open.** A holder keeps 15 losing branches, and none with under `mirror.min_free_bytes`. A center that has forked can sign any number, so some bound must drop branches.
`orbital_validator_incomplete` is 1 while a source lists such a branch (`copy_no_more_branches_than_are_served`).
Without a WAN no validator copies a branch before the root's record, because each may still sign on its own.

**Test.** `copy_a_conflicting_branch_before_the_root_has_recorded_the_fork` in `orbital-transfer`.
