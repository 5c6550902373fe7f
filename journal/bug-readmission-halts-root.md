# A readmission can halt the root, and its remedy could revert a final block

**Found by** the simulator's seed 901. Everything here needs more than `f` wiped satellites.

**Cause.** The base of a readmission is the last reported block that can be final. With witness votes, after a proposer has equivocated, intact satellites that are locked on a rival of the base, or on
rival blocks above it, refuse it. The only remedy was `--discard-uncertified`, which gave up every block above the certified one. It was accepted in every mode, also in two phases, where no lock refuses a base.

**Fix.** A draft with `--override-locks` keeps the base. A lock that no child of the base can satisfy then takes the base for certified; every other lock binds as before. The operation repeats its second action to say so,
which earlier releases decode and ignore. `--discard-uncertified` is refused unless a satellite runs a release that has no other way to resume, or has reported no version.

| Mode | First draft | Remedy | `--discard-uncertified` |
|---|---|---|---|
| Two phases, `unlock` (default) | Resumes | None needed | Refused |
| Two phases, `reports` | Resumes, but not satellites on 10e8ad4 | Upgrade them | Only with a satellite on 10e8ad4 |
| Witness votes | Can halt after an equivocation | `--override-locks`, which reverts no block of the base's chain | Only with a satellite on 59c83e23 |

**What cannot be fixed.** Of four satellites, 1 and 2 are wiped, 3 has voted for Y, and 4 is faulty and silent. X and Y are rivals of one view. Either 1, 2 and 4 have finalized X, or 1, 2 and 3 have
certified Y, and the certificates were only on the lost disks and at 4. Every remaining honest disk is the same in both executions. So in any mode, whichever branch the root resumes on, the other may have been final; the draft names it.
With witness votes and a forked log, Y's checkpoint can be root-final in the second execution, and no chain holds both it and X. That is why the override is never automatic: a satellite cannot tell a forked log
from an honest one by two checkpoints. An honest log that the base leaves open keeps every reported lock, since the readmitted satellites adopt those. The ground cannot change what satellites of earlier releases accept.

My first version let already readmitted satellites ignore the locks that only the second draft names, while their holders were overridden: a closing could then orphan them. They now adopt the locks of every pending
draft, and the override starts only after the draft's view, when those bind.

**Second attempt at the discard.** One satellite of an earlier release, or one dead satellite without a version, still permitted it, although the others could resume. It is now refused while a quorum of
running satellites has a release that keeps the base (`discard_no_block_while_a_quorum_of_running_satellites_can_keep_it`). A faulty satellite that reports such a release and never votes can thereby prolong the halt.

What remains has no fix. A quorum then needs an honest satellite whose image votes for no child of the base. So every block that the root can certify leaves the base's chain, and the base can be final, by the argument above.
Refusing always would be safe, but a software load needs a root-final proof, and so does the retirement of that satellite. A fleet without another way to load images would lose every burn and all governance for good.

**Not built.** Merkle links between each lock and the base's checkpoint would let honest logs resume on the first draft. They need a new item and running validators, and would save the day between two drafts.

| Option, by reading | Why not |
|---|---|
| Allow claims on the base for locks above it, without governance | It ends the halt of seed 901, but not one for a lock on a rival, so the discard would have stayed |
| Discard only down to the fork of the branches | Reports do not name the block of a lock, so a second draft could halt again, with no third step |
| Take the base for certified for all locks | A Byzantine proposer could then drop a checkpoint of a log that the base does not change |

**Tests.** `resume_from_the_base_although_an_unreported_lock_is_on_its_rival` and the five after it in `witness_rules/readmission.rs`. The model check now drafts an override in every state: it must resume the root, and keep
every final block of the base's chain. Expected to fail: `keep_every_checkpoint_of_a_forked_log_after_overriding_locks`, and, for earlier releases,
`keep_every_block_that_can_be_final_after_discarding_uncertified_blocks`.

**Cost.** No format changes. The discard reads every log for the satellites' versions.

## Why the override cannot keep both branches

The expected failure has two executions that leave every surviving honest disk the same. In the first, the wiped satellites and a faulty one have finalized block X, with checkpoint `b` of a forked log. In the second, they and an intact satellite have
witnessed the rival checkpoint `a`. Only lost disks and the faulty satellite hold either certificate, so no report, validator or mirror tells them apart, and governance and the root must act alike in both. The next final head then has one of these:

| The log in that head | Wrong in |
|---|---|
| On branch `b` | The second: `a` is root-final, and provably orphaned |
| On branch `a` | The first: `b` is root-final, and provably orphaned |
| At the common prefix with an undecided tail, in a chain without X | The first: two final blocks conflict |
| The same in a descendant of X, by a new item that lowers a log | The first: a later final head has a smaller anchor, and `b` turns from root-final to undecided |

So only a halt keeps every promise, and the root halts until the operators decide otherwise. The last row orphans nothing, and is the mildest. It was not built: validators, mirrors, gates and clients all rely on final anchors never shrinking, and the
faulty satellite can present X's certificate at any later time. The certificates that any ground node holds [already decide the base](bug-readmission-ignores-validators.md). Two phases remove `a` as a root-final checkpoint, but not the same choice between two final blocks.

## A committee change at the base

Eight of 5,300 fork seeds halted after a readmission. The five that were examined had a committee change in flight, mostly that of the endorsers, which is none any more. Three causes remained.

| Cause | Fix |
|---|---|
| The base disabled witness votes, so a readmitted satellite did not account for its lost ones. It took one of them for proof of an old disk, and rejoined again | A base that changes the committee raises the witness mark too |
| The adopted locks still bound in the next committee, where the rejoins become final | They end with their committee, as stored locks do |
| A certified change had a rival in its view, whose lock refused every child | The draft adopts no lock then, since none can be root-final |

An uncertified change still needs the override if a rival has a larger anchor (seed 101412278, with every satellite wiped). The lost disks can have finalized the change or witnessed that anchor, and no claims can follow
the change. The manual and the simulator's operators applied the override only against intact satellites; both now cover adopted locks too.
