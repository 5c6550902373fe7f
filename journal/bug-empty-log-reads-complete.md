# An empty disk that heard no peer reported itself complete

**Found by** the author of [the gauge's first fix](bug-incomplete-gauge-ignores-active-log.md). Without a WAN, before a later epoch's first anchor, a replaced disk reported `orbital_validator_incomplete` 0 after 10 s
without a quorum. The manual then allows the next replacement, although this validator lacks every acknowledged entry.

**Cause.** An exception let the first validators of a new epoch report 0. They and a replaced disk have the same inputs.

**Fix.** The exception is deleted: the own active log is complete only once a quorum has confirmed it.

**Rejected.** A record of the key's first start beside the key file. A key that is restored to a new disk comes without it.

**Cost.** New validators report 1 until five of them run. The manual's steps already wait for all seven.

**Test.** `report_empty_log_of_a_later_epoch_as_incomplete_without_a_quorum` in `tests/ground/moves.rs`. The other tests there run one new validator, and had waited for the gauge to be 0. They now check the earlier logs only.
That makes their checks of an incomplete log stricter, since the own log had satisfied those for its first 10 s.
