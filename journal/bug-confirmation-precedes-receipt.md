# Restarted validators confirmed their cancellations without the newest one

**Found by** an independent tester (a model). They were killed 0.1 s after its receipt, and the cancelled burn ran in 3 of 4 rounds.

**Cause.** A cancellation leaves only with a receipt, which a restarted validator must collect again. The confirmation did not wait for that, and the root-final burn needed none.

**Fix.** The confirmation waits until each cancellation that the current log had by then has a receipt. Later ones do not delay it, so a stream of them cannot.

**Cost.** One round of receipt shares after a restart. A center that has lost its quorum with such a cancellation confirms once the quorum returns.

**Test.** `confirm_repetition_after_a_restart_only_behind_the_newest_cancellation` in `tests/ground`, and `report_cancellation_that_lacks_its_receipt_after_a_restart` in `orbital-finality`.
