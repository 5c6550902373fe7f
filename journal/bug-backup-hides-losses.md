# A backup hid what its location had lost

**Found by** an independent tester (a model), on real processes (rows 1 and 5), and by reviews (the others).

| Symptom | Cause | Fix |
|---|---|---|
| After the loss of `tail` or `head`, a backup from a lagging validator or from another branch dropped the records that it had covered, and succeeded | The repair wrote "no tail", which erased the only sign of the loss | Those records are rehashed into a tail whose receipt has no signatures. Uploads keep it like any other, and readers report it until an anchor or a receipt covers it. |
| A branch below the location's anchor passed for a lagging copy | Only [its last record](bug-backup-skips-other-tail.md) was compared | That comparison is gone. The backup ends by finding the root of each of the validator's receipts in the location. |
| A backup and an audit passed although a losing branch was lost | Only a restore read the chunks | All three verify them, and a validator that is on that branch repairs it |
| The loss of a retired center's unanchored last epoch passed | The [exception for release 59c83e23](bug-removed-center-audit.md) covered every such epoch | Each epoch leaves the object `successor` in the previous one. The exception needs its absence, and the same validators in both epochs. |
| One damaged ground-final record, `tail`, `head`, `witnessed` or `governance` kept every root-final entry from being restored | Damage ended the restore, where a deletion was an omission | Both are omissions |
| That loss still passed in a backup by 59c83e23, if the validators were unchanged | The exception looked only at the final state | A complete governance history decides. Otherwise no head may show the epoch open, and one must show the previous epoch `closing` or with its closing entry. |
| Damage after a witnessed anchor kept its root-final entries from being restored | The whole tail was omitted | The tail is kept up to that anchor |
| A validator of another branch repaired nothing | The failure of its tail ended the backup before the audit | The audit and the repair run first |

**Rejected.** Refusing every upload after a lost tail: a validator's archive would stop for good, and its disk would fill. Erasing the bytes that a detached tail leaves behind, which would pass for
records without a receipt: a mistake there destroys released segments. They are recognized by their copies in the losing branch.

**What remains (†).** In a backup by 59c83e23 that lacks some governance operations, a lost unanchored last epoch passes if it had the validators of the previous one, those closed that one themselves,
and no stored head shows it open. An intact backup of an ordinary retirement has the same objects, and refusing it was [a bug](bug-removed-center-audit.md). Records after a damaged one are not found once their tail is lost too.

**Cost.** One object per epoch. After a lost `tail`, the archiver hashes the records after the anchor once. After a lost `head` or an interrupted first upload, it hashes all. A backup or an audit reads the records before each losing branch
again, and a backup from a lagging validator those that it shares with the location. A location whose lost entries no validator has fails for good, although a restore installs the rest. An intact backup by 59c83e23 of a retirement that needed `close-epoch` fails in the same way, unless it or `--keys-from` has every operation. None of this was timed.

**Tests.** `tests/ground/backup_losses.rs`.
The case marked † [now stops with the step to take](incomplete-copies.md).
