# A full gateway hid pending operations from `draft` and `submit`

**Found by** an independent tester (a model), on real processes.

**Symptom.** Behind 16 pending operations, new governance keys went unnoticed. Later operations under the old keys were confirmed, and never took effect.

**Cause.** A gateway's answer counted as complete, but it holds only 16 operations that are not urgent. The others wait at the validators.

**Fix.** If any gateway answers with that many, the client reads every active log. For the same reason, proposers cannot put a replacement of the keys after the drafts that they do not hold,
so `submit` refuses one that precedes a pending draft while 16 are pending.

**Cost.** With 16 pending operations, `draft` and `submit` read all governance entries of the active logs. So does [a command's status](bug-status-misses-pending-operations.md).

**Test.** `find_the_pending_operations_that_a_full_gateway_does_not_hold`.
