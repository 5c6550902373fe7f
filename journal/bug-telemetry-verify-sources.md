# `telemetry verify` passed a reordered file, and failed true ones

**Found by** an independent tester (a model). After a `relog` by the gate's principal, two exchanged passes matched. A capture with idle packets failed against the digests of a frame port. Any submitter could falsify any satellite's capture.

**Cause.** The marker of `relog` made every later entry of its client a copy, which has no lower bound on its time. The gate and the verifier disagreed about fill. Limits applied only to commands.

**Fix.** A marker covers only the next `entry_count` entries of its stream. An unlogged idle packet counts as fill. `--source` names the trusted clients.

**Tried and undone.** Validators refused digests outside a principal's satellites. A second tester (a model) showed that one such digest then stopped its outbox for good, with the digests of every permitted satellite.
Ignoring them in the verifier instead would fail a true file after a later change of the limits, since a proof has only the newest registry. So without `--source`, every submitter still counts.

**Cost.** None.

**Tests.** `count_no_entry_of_another_stream_as_a_copy_of_relog`, `count_unlogged_idle_packets_as_fill_and_require_logged_ones` and `ignore_digests_of_untrusted_clients`.
