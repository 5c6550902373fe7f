# A new disk never got the control entries of a retired center

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a center's retirement, a validator with a new disk lacked the governance operations that the center had logged. Its audit accused an
intact log, and its backups did not restore.

**Cause.** A control copy listed indexes only at the validators of the log's own center.

**Fix.** It asks the assigned mirrors if that center is retired, and also while five of its validators fail. A range is complete once three
validators of one center have listed it: two faulty ones at each of two mirrors must not add up to three.

**Cost.** None while the log's center answers.

**Test.** `copy_from_the_mirrors_of_a_dead_or_retired_center_despite_two_faulty_validators_at_each` in `orbital-transfer`.
