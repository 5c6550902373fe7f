# Acknowledged entries of an epoch that closed during a crash were denied

**Found by** an independent tester (a model). All validators were killed just after a receipt, and `close-epoch` took effect before they
returned. `get` then said that the log has no such entry, and `relog` copied nothing, although all seven disks held it.

**Cause.** Two things were durable only about 2 s after they had been shown. The entries were in the write-ahead log, which only
consensus replayed, and consensus does not run in a closed epoch. The receipt was only in memory, because a running epoch signs it again.

**Fix.** The transfer stage, which gets the log's writer whenever consensus ends or does not start, first appends the committed blocks of
the write-ahead log, and adopts its largest matching receipt. That needs none of the epoch's keys. The ledger syncs each receipt to the
write-ahead log before it shows it to a client, a reader or a peer, and each snapshot keeps the largest one.

| Rejected option | Why |
|---|---|
| Replay only the blocks | The entries have no proof, so `relog` cannot copy them |
| Sign the checkpoint again in the closed epoch | It needs five of the replaced keys, and lets retired keys sign |
| Store the receipt without waiting for its sync | Under load, every power loss leaves some acknowledged entries without a proof |

**Cost.** A receipt waits for three syncs instead of two. The write-ahead log has a fifth kind of record, which earlier releases cannot read.
Each start reads the write-ahead log of each closed epoch once.

**Test.** `prove_acknowledged_entry_of_epoch_that_closed_during_power_loss` in `tests/ground`.
