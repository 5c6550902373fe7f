# A stored recovery command ran at any restart

**Found by** an independent tester (a model). From a detected old disk, a recovery command ran after its target had signed `cancelled`, and a day before its window. The test showed
that a restart with a current disk started it early too.

**Cause.** Without a peer's time, the gate ignored a recovery command's window, and it never asked whether a lost boot had cancelled one. Both exceptions are meant for a command
that has just arrived.

**Fix.** A recovery command from the disk keeps its window by the satellite's own clock. If it is older than an old disk's start, it also waits until a gateway's briefing excludes
its cancellation, also after further restarts. One that arrives waits for that only if a briefing announces a cancellation.

**Rejected.** The usual quorum of two satellites: they forget an outcome after two days. A hold: it needs a two-way pass, which the command may be meant to restore.

**Cost.** After an old disk, a stored recovery command needs a ground pass; an uplink-only one suffices. A new one runs as before.

**Tests.** `restart::start_stored_recovery_command_only_in_its_window_after_restart` and `start_recovery_command_from_old_disk_only_once_peers_exclude_its_cancellation`.
