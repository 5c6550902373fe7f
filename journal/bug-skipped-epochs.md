# Backup, restore and audit skipped epochs, and exited with 0

**Found by** an independent tester (a model). After an epoch without entries, the audit accused an intact validator, passed an edited mirror, and no backup got a later epoch.
After a lost epoch, the later ones in the archive were neither audited nor restored. A backup that lacked some authors' keys exited with 0, and could not be restored.

**Cause.** Both loops over the epochs ended at the first one without a manifest or a head, and the logs were indexed by position. A backup only warned of what it
left out. A restore dropped the backup's governance operations.

**Fix.** A data directory is listed, an archive is searched until 32 epochs after the last known one, and logs are keyed by epoch. The same review closed these gaps:

- Records whose `head` or `tail` object is missing fail the audit and the restore, and a backup repairs them. The archiver writes `tail` before any record, so its absence is evidence.
- A mirror that lacks the entries of its own stored receipt no longer passes as lagging.
- A backup fails if it lacks root-final entries of a closed epoch, or keys that a restore needs. A new disk that is still fetching looks the same as a loss, so accepting one takes a flag.
- A restore keeps the governance operations, and can be repeated if it was interrupted between its renames.
- `--keys-from` reads a data directory through its control index, so released segments do not matter.

An audit without `--profile` still passes a copy that was rolled back as a whole. No fix is possible: it equals an honest older copy.

**Cost.** Opening an archive takes 64 more requests. A backup of a center with a lost epoch needs `--allow-lost-entries`.

**Tests.** `backups` in `tests/ground`.
