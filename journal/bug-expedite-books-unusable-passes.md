# `plan expedite` booked passes that could not be used

**Found by** an independent tester (a model). It booked a retired center's station, and passes that `plan update` then refused as overlapping.

**Cause.** The registry keeps a retired center, and the planning tools took every center of it. Expediting also removed an outage's passes from the plan, and so took their radios for free.

**Fix.** Expediting excludes a retired center, and `plan update` and requests refuse it. An opportunity is left out if it needs the radio of an unavailable pass that is still in the plan.

**Cost.** Such a slot becomes usable only once its pass is cancelled.

**Tests.** `book_no_pass_at_retired_center`, `expedite_without_overlapping_passes_in_declared_outage`.
