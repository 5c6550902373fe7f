# Three faults of backup and restore with ordinary locations

**Found by** an independent tester (a model).

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A restore from the validator's own archive wrote the whole log to the disk | The paths were compared as text | Directories are compared by their canonical paths | `leave_old_segments_in_own_archive_during_restore` |
| One `400 RequestTimeout` from S3 ended a backup | The library retries no status 400 | An upload with that code is repeated under the retry policy | `back_up_to_overloaded_bucket_with_object_lock` |
| Credentials without `s3:ListBucket` failed on an object that did not exist | S3 then answers 403, and nothing named the permission | The error and the page name all three | `name_permissions_after_refused_read` |

Taking 403 for absence would have skipped the check of the archive's owner. The fixes cost nothing.
