# The search index could be of another branch than the log

**Found by** an independent tester (a model).

**Symptom.** A server indexed 270,000 entries and stopped. The center returned to old disks, and other entries became root-final. After its
restart the server found none of the first 262,144 of them, and reported `is_complete: true`.

**Cause.** A block did not name its tree, and each batch was appended without a check that it continued the indexed entries. Only known
evidence of a fork truncated the index, and the server lost its certificates at a restart.

**Fix.** Each block ends with the root of the tree at its end. A batch is appended only to the tree that it continues. After a start or a
failure, and once a second while the log is idle, the last indexed entry is compared with the log, and until then no search is complete.
A mismatch truncates the index to its root-final part. This replaces the marker file for resolved forks.

**Rejected.** Reading each batch from the last indexed entry would do both checks in one request, but a faulty validator could then stall
the index for good by returning only that entry.

**Cost.** 36 bytes per block, which earlier programs ignore. Blocks without a root may be of any branch, so the first start after the
upgrade indexes each log again, and searches answer `retry` meanwhile.

**Tests.** `test_answer_like_new_server_after_crashes_and_fork` in `python/tests`,
`search_winning_branch_after_restart_with_index_of_another` in `tests/ground`, `keep_only_blocks_that_name_their_tree` in
`orbital-api` and `restore_root_of_last_block_after_restart_and_truncation` in `orbital-search`.

**A wrong test.** The Python test had a second case, which kept the server's certificates. A later fix made a center stop at a certificate beyond its log, so the server's report
stops it, and `is_current: false` is the true answer. That case timed out unless its searches preceded the report. A first replacement waited for the index to drop the losing branch, and
timed out too: by reading, the comparison needs a statement of absence, which a stopped center does not give. `test_give_no_false_page_while_saved_certificate_stops_center` now requires
that no page has a losing entry, that a current page is exact, and that all pages are current unless the center has stopped.
