# After a start from a snapshot, burns could not be approved, cancelled or delivered

**Found by** an independent tester (a model), in three forms. A center on new machines answered no command query. A mirror released anchors and delivered no burn. A client whose last entry preceded the snapshot could not submit while two validators were down.
Each lasted for the fetch of the earlier records, which can take days, and stops while the archive fails.

**Cause.** A snapshot had no control entries, so the command index could not be built. And a submitter's start needed five proofs of its newest submission.

**Fix.** Before it installs a snapshot, a validator fetches the earlier control entries with their inclusion proofs into `pinned-prefix`. The snapshot states their number, so a source can omit none. The proofs hold
every tree node that a later proof of those entries needs. A validator that cannot read a client's newest submission is asked whether one follows that which another has proven.

**Rejected.** Skipping an unindexed epoch, and delivering only later orders: burns from before the snapshot and the conflict check would still fail. The requests of control copies: they omit some control entries, so the number proves nothing.

**Cost.** A new transfer request, which an earlier release answers by closing the connection. With only such sources, a log with control entries is fetched whole. A validator votes only after that fetch,
and each start verifies the file again until the prefix has arrived.

**Test.** `serve_control_entries_and_idle_clients_before_the_prefix_is_fetched` in `tests/ground`, and `read_and_prove_the_control_entries_before_a_snapshot` in `orbital-storage`.
