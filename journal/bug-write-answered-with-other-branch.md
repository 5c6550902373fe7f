# During a fork, a write was answered with another client's entry

**Found by** an independent tester (a model).

**Symptom.** `POST /entries` answered 200 with the entry that the other branch had at the submission's position.

**Cause.** After the receipt, the server read the entry by its position alone.

**Fix.** It reads by the leaf hash that follows from the submission and the receipt's time. If that read fails, the answer is `retry`.

**Test.** `prove_relayed_entry_and_not_that_of_another_branch` in `orbital-client`.
