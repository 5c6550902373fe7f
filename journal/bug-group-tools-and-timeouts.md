# One archive of a group stopped a restore, and a group needed `DeleteObjects`

**Found by** an independent tester (a model), in four forms. A restore hung on one dead mount, and failed on moved archives. A server that did not answer delayed a validator's refusal by 21 s. Without `DeleteObjects`, no full copy was deleted.

**Cause.** Tools read the other archives without a timeout, and only at the locations in the object `group`. A validator asked for the six other headers in turn, each with its own timeout. The library sends a deletion as a bulk request.

**Fix.** A tool follows a read that takes 10 s by one of a single byte, and skips the archive for 10 minutes if that takes as long. So a slow link still works. `store restore` and `store backup` take the locations from `archive_group`.
Headers are requested concurrently, and after a failure within the first request's timeout. Deletions are single requests.

The first fix resolved the path of each member without a timeout, which hung backups too on a dead mount, as a second tester found. Paths are now compared as written first, and resolved within 10 s.
No test in the repository covers that, since a named pipe does not block a path lookup.

**Cost.** A dead archive delays a tool by 20 to 30 s.

**Test.** `restore_from_a_moved_group_of_which_one_archive_hangs` and the module `slow_archives` in `tests/ground`, whose S3 server has no `DeleteObjects`.
