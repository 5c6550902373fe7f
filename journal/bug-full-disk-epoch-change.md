# A full disk ended a validator at an epoch change

**Found by** an independent tester (a model). Three validators with full disks exited when a planned change took effect, and the center had no quorum after the space was back.

**Cause.** Opening an epoch and its write-ahead log passed the retryable error to the thread's owner, which ends the process.

**Fix.** Both are repeated every 200 ms on the epoch's own worker, until they succeed or the validator stops. While the root names an epoch that is not open, a search for a
command answers `NotReady`, since that epoch may hold it. A last sync that fails on a full disk, which the tester had also noticed, gives exit status 1 instead of 0.

**Cost.** None.

**Test.** `open_next_epoch_once_full_disks_have_space` in `tests/ground`.
