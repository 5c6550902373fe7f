# A stalled backup rolled back a later one

**Found by** an independent tester (a model), on real processes.

**Symptom.** A backup was paused, a second one to the same location succeeded, and the first resumed. A restore then lacked the second one's entries. All three succeeded.

**Cause.** An archiver reads `head` and `tail` once, and assumes that it is the only writer. Nothing enforced that for backups.

**Fix.** A backup locks a directory. In a bucket, each write is conditional on the version that the backup first read, or last wrote.

**Second form.** A server can ignore conditions, or answer `NotImplemented`, after which the backup wrote without one. Now a backup first writes a probe object, and then twice more under false
conditions. Unless both fail, it copies nothing. `--allow-unconditional-writes` is the operator's statement that backups do not overlap.

**Rejected.** A lock object without a lease: each killed backup would block all later ones. Reading an object again before its write: a process can stall between the two. A lease object: a stalled holder outlives any lease.

**Cost.** One of two overlapping backups fails. Four more requests per backup. Backups to a server without conditional writes need the option. SeaweedFS 4.18 passes the probe; no other real server was tried.

**Tests.** `refuse_a_backup_to_a_directory_that_another_backup_has_locked`, `replace_no_head_that_another_backup_has_written_meanwhile`, `accept_a_failed_condition_after_the_own_write`.
`replace_no_head_of_another_backup_on_a_server_without_conditional_writes` and `back_up_to_a_server_without_conditional_writes_with_consent` cover the second form.
