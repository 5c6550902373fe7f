# A range read skipped final entries at a change of validators

**Found by** an independent tester (a model). Without a WAN, `read_entries` went from `(0, 3)` to `(1, 0)` and skipped 33 entries.

**Cause.** The server named the next epoch as soon as its head had one. The center logs in the old epoch until it learns of that.

**Fix.** The next epoch follows only a closing entry, or a log that the root had closed before its size was read. Otherwise the range ends, or fails if the next epoch has entries: a second independent tester (a model) showed that a rebuilt center logs in its new epoch before `close-epoch`. The Python client still takes the server's word for the end of an epoch, as it does for the end of the log.

**Cost.** One read at the end of an epoch that is closing.

**Test.** `test_name_no_next_epoch_while_old_one_gets_entries`.
