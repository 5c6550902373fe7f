# Seed 701176: the observer did not read a log whose validators had all forked

**Found by** a test: `orbital scenario random --seed 701176` at 59c83e23 reported that no root-final log had a burn's outcome.

**Cause.** The harness, not the product. In a replay, the outcome has receipts from three centers at 21,142 s, while the fourth is down.

| Log | Holds the outcome as root-final | Why the observer lacked it |
|---|---|---|
| 1002 | Yes: it forks at 71,453 s, and loses only the last tenth of its entries | All seven validators take part in that fork, and the observer read a log only from its honest validators |
| 1003 | Not checked | The center turns Byzantine at 81,062 s, so its whole log is disregarded |
| 1004 | Presumably not: it had forked at 3,993 s | |

The defect remained after the seed had stopped showing it: a scenario with the same three faults gave the same two violations.

**Fix.** A log without an honest validator is read from the other copies that hold its anchor, as that of a destroyed center is. No check was relaxed.

**Cost.** None.

**Test.** `forks::find_root_final_outcome_in_log_whose_validators_all_fork_later` in `orbital-simulator`.
