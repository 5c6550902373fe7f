# A countersignature changed the order of two burns

**Found by** an independent tester (a model). Of two burns that were due together, the countersigned first one ran second.

**Cause.** The countersigned copy replaces the pending bundle, whose ledger position was the key of the queue.

**Fix.** A record keeps the position of the earliest verified copy, in whichever order the copies arrive. It is an optional field on the disk, written from format 5 on, when no satellite can fall back to version 5.

**Rejected,** by reading. Ordering by `issued_at`: it would reorder commands that were approved in another order than they were issued, and depends on operators' clocks.

**Cost.** A ledger position per countersigned record. A fleet in format 4 keeps the fault.

**Test.** `keep_position_of_countersigned_command_across_revocation_and_restart` in `orbital-command`.
