# Reads and checkpoints took a log's size from validators that were behind

**Found by** an independent tester (a model), in three forms.

| Symptom | Cause |
|---|---|
| After a crash of all validators, a search, a range and `log` omitted an acknowledged entry and reported success | The size came from `GetStatus`, which needs no lease. A starting validator lacks its last seconds until the write-ahead log is applied. |
| `checkpoint` went back just after one validator's restart | The size was that of one validator's stored receipt. |
| `checkpoint` had the mirror's older size, signed by the center | That read falls back to the mirrors. |

**Fix.** `find_last_entry` sends a request that needs the lease before it asks for the status, on the same connection. A checkpoint takes
its tree from that function, so it covers every entry that was ground-final before the call.

**Rejected.** Requiring `is_ready`, which is also false on a full disk, where reads must continue.

**Cost.** One more round trip for the size. A checkpoint needs a quorum for its size, as it did for its signatures.

**Tests.** `take_no_size_from_a_validator_without_a_lease` and `sign_no_checkpoint_below_an_acknowledged_entry` in `orbital-client`.
