# `telemetry verify` passed a reordered file, and failed true ones

**Found by** an independent tester (a model). After a `relog` by the gate's principal, two exchanged passes matched. A capture with idle packets failed against the digests of a frame port. Any submitter could falsify any satellite's capture.

**Cause.** The marker of `relog` made every later entry of its client a copy, which has no lower bound on its time. The gate and the verifier disagreed about fill. Limits applied only to commands.

**Fix.** A marker covers only the next `entry_count` entries of its stream. An unlogged idle packet counts as fill. Validators refuse digests outside a principal's satellites, and `--source` names the trusted clients.

**Cost.** A principal that is limited to some satellites can no longer log the telemetry of others.

**Tests.** `count_no_entry_of_another_stream_as_a_copy_of_relog`, `count_unlogged_idle_packets_as_fill_and_require_logged_ones`, `ignore_digests_of_untrusted_clients` and `refuse_digest_of_a_satellite_outside_the_limits`.
