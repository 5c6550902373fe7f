# An orphaned or lost selection read as pending or applied, and the wrong burn ran

**Found by** an independent tester (a model), after `close-epoch`, and after a start from a disk that predated the selection.

**Cause.** The status counted every selection that had been deliverable, and every one that any boot had executed.

**Fix.** A contested or orphaned decision gives `decision-uncertain`, and its alternative awaits a selection. A selection counts only if it was executed after the alternative's last hold.
The ground cannot tell whether the old disk had it, so `selection-uncertain` says that it may run, and asks again. A first version said `unselected`, which an independent tester (a model) showed to be false with a newer disk.

**Cost.** None.

**Test.** `ask_for_new_selection_if_the_logged_one_is_orphaned_or_contested` and `count_no_selection_that_precedes_a_hold_of_its_alternative`.
