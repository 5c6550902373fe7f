# A crash left forwarded telemetry without a digest

**Found by** the soak: 15 packets, after a sync of over 250 ms and a kill. The limit had only been documented.

**Cause.** The gate passed a packet on after 250 ms whether or not its digest was synced.

**Fix.** A packet is passed on once its digest is synced or has a receipt. After a sync has taken 1 s, the outbox's submitter sends without waiting for the disk. It marks those entries as copies, because the next run may not know
of the submission and log them again; `telemetry verify` accepts that. A packet without room for its digest is passed on once the count of drops is synced. An input waits while the memory for unsynced digests is full.

**Not done.** A full queue still deletes the oldest digests that have a receipt, and then drops new ones with a logged count. The alternative stops live telemetry for as long as the root or every center is down.

**Cost.** A stall delays telemetry by up to 2 s, and stops it while no center answers either, or if the stall begins during the submission of a telecommand. Copies have only an upper bound on their time in the check of a capture's order.

**Test.** `log_each_entry_once_before_it_counts_as_safe_while_the_disk_stalls`.
