# An orphaned governance entry left every history proof incomplete

**Found by** an independent tester (a model). `close-epoch` through the center that it closes, or a destroyed center, orphaned the entry of an operation that the root
had applied. Every proof then had `missing-governance`, and accused burns of a principal that the operation had added.

**Cause.** A file could carry an operation only as a root-final entry, but gateways take an operation as soon as it is ground-final.

**Fix.** The file carries such operations in `unanchored_operations`, if they complete the replay to the head's registry. Their times are unproven, and a late time would
extend a replaced satellite key. A time is therefore capped by those of later operations, and is 0 for a change of the committee.

Logging the operation again was rejected: it needs an operator's step, and the new entry's late time would extend that key in the same way.

**Cost.** Earlier programs reject a file with the new field; without it that file was incomplete. Other files are unchanged. If the orphaned operation changed the committee,
statements under the replaced key count only through the hash chain. An operation of which no center keeps any entry stays missing.

**Tests.** `proofs::carry_applied_operation_whose_entry_is_orphaned` and `take_no_time_from_orphaned_replacement_of_satellite_key` in `orbital-history`.
