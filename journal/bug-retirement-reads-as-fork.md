# A planned retirement was reported as a fork

**Found by** an independent tester (a model), on real processes, with no fault.

**Symptom.** A submission to a retired center failed with "has forked", which the runbook treats as an intrusion.

**Cause.** The validator, the client and the HTTP server each took a closed epoch without a successor for a fork.

**Fix.** `Forked` needs evidence, the root's status, or an undecided tail. Otherwise a validator answers `EpochClosed`, and the client `LogClosed`, which says
whether the center is retired. The HTTP code is `epoch-closed`.

**Cost.** A new variant of `ClientError`.

**Tests.** `add_use_and_retire_center_and_satellite_under_load` on real processes; `reject_receipt_in_a_closed_epoch` in `orbital-client`.
