# A losing branch lived only on the disks that had been on it

**Found by** a review, as a documented limit, and reproduced in tests.

**Symptom.** After a fork, replacing the disks one at a time, or a restore, dropped the losing entries, which are promised to stay readable as `orphaned`. Damage to them was never repaired.

**Cause.** The transfer, the scrubber and the archiver each knew one branch.

**Fix.**

- Once the root has recorded a fork, each poll also asks for the receipts of the source's branches. One that no local branch holds is fetched with the usual
  search, chunks and signature rule, the largest first. A new disk waits for these as for the rest of an earlier epoch.
- The copy is stored beside the active branch, from a snapshot before the fork, and is committed only when complete.
- The scrubber visits each branch from its fork. A repair names its tree, so that a peer answers from the right branch.
- The archiver and the backup write each branch as objects of its own, and a restore verifies and installs them.

| Rejected option | Why |
|---|---|
| Fetch the loser first and then roll back | The active branch would be the loser for a while, and validators on the winner would never copy it |
| One whole log per branch | It copies the common prefix, which may exceed the disk |
| Share the manifest | Its last branch is the active one, and an earlier release could not read another layout |

The first version let a new disk wait also for a branch that it had no room for, so it never joined consensus. An independent tester (a model) found that. A failed write now ends
the wait (`catch_up_with_peers_without_room_for_their_losing_branch_and_copy_it_later`). The tester also moved a center while the branches were being copied, since
`orbital_validator_incomplete` was 0. It now covers them (`report_an_epoch_as_incomplete_until_its_losing_branch_is_copied`).

The archive holds the winner's bytes at the offsets of the copy's, so a copy has its own limit for released offsets.

**Cost.** Two new transfer requests, which a validator of an earlier release answers by closing the connection; it then supplies no branch, and no repair to a
validator that has one. A forked log is polled every 15 s for good, and each of a mirror's validators may fetch a branch over the WAN. A center that has forked can sign any
number of branches, so only 15 are kept, and it can fill those first. A restore with branches audits the store a second time. A branch of a fork that the root
never recorded is scrubbed and archived, but not copied.

**Tests.** `keep_a_losing_branch_through_new_disks_and_damage` and `restore_a_losing_branch_from_an_archive_and_from_a_backup` on real processes, `branches::*` in
`orbital-transfer`, and `find_damage_in_losing_branch` with the three tests after it in `crates/core/storage`.
