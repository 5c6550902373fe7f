# Mirrors kept a dead center's pending operations to themselves

**Found by** an independent tester (a model), by reading. A test on real processes confirmed it.

**Symptom.** A center logged an operation and was lost. If the gateways had missed it or restarted, it never reached the root, although the mirrors held it, and even enforced its revocations.

**Cause.** A mirror gave its gateway only commands and evidence.

**Fix.** It also gives its own gateway the signed operations that the root has not taken. They prove themselves.

**Cost.** A mirror's gateway receives each operation seven more times. An operation that was lost in this way before an upgrade takes effect after it, unless it has expired or the governance keys have changed.

**Test.** `send_pending_operation_of_dead_center_from_its_mirror` in `tests/ground`.
