# An alternative that arrived after a selection never ended

**Found by** an independent tester (a model). A selection needs only a receipt, so it usually overtakes an alternative. That stayed `accepted`, and held its mission gate's port for 48 hours.

**Cause.** The gate ended alternatives only at the moment of a selection.

**Fix.** It derives from the group's record whether the last decision was a selection: only a replacement has the group's own revision. The record is unchanged.

**Open.** Version 5 keeps the old behavior, and so does a group in which a replacement has followed the selection. Such an alternative never runs; cancel it.

**Test.** `end_alternative_that_arrives_after_a_selection`.
