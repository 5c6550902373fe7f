# A stored recovery command ran at any restart

**Found by** an independent tester (a model). From a detected old disk, a recovery command ran after its target had signed `cancelled`, and a day before its window. The test showed
that a restart with a current disk started it early too.

**Cause.** Without a peer's time, the gate ignored a recovery command's window, and it never asked whether a lost boot had cancelled one. Both exceptions are meant for a command
that has just arrived.

**Fix.** A recovery command from the disk keeps its window by the satellite's own clock. If it is older than an old disk's start, it also waits until a gateway's briefing excludes
its cancellation, also after further restarts. One that arrives waits for that only if a briefing announces a cancellation.

**Rejected.** The usual quorum of two satellites: they forget an outcome after two days. A hold: it needs a two-way pass, which the command may be meant to restore.

**A second trigger**, from an independent tester (a model): a gateway that got an empty disk over two days after the `cancelled` excluded it, although another gateway announced it.
Every gateway that the satellite has heard since its start must now exclude it. A faulty gateway can therefore delay a stored recovery command, but not a new one.

**A third trigger.** The command still ran if its window opened before the satellite heard a gateway that remembered. Silence proves nothing, so a gateway must now also say that it
still holds the command. The briefing's `open_commands` carries that. The worry that release 10e8ad4 acts on that field was unfounded: it does not for a recovery command.

**A regression of that fix**, found by an independent tester (a model): a full gateway evicted an accepted recovery command first, which then never started. It now goes last
(`quotas::keep_accepted_recovery_command_in_a_full_store`).

**Cost.** After an old disk, a stored recovery command needs a pass over a gateway that holds it; an uplink-only one suffices. An orphaned one, which no gateway holds, expires.
A new one runs as before. A gate keeps up to 5 KiB more per briefing.

**Tests.** `restart::start_stored_recovery_command_only_in_its_window_after_restart`, `start_recovery_command_from_old_disk_only_once_peers_exclude_its_cancellation`,
`start_no_cancelled_recovery_command_from_old_disk_after_pass_with_only_a_new_gateway` and `start_no_recovery_command_from_old_disk_while_any_gateway_announces_its_cancellation`;
`start_stored_recovery_command_after_old_disk_and_empty_gateways_unless_it_was_cancelled` in `orbital-byzantine`.
