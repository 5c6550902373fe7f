# A validator with an empty disk voted before it held a closing epoch

**Found by** an independent tester (a model), against [the fix for closed epochs](bug-empty-disk-votes-early.md). The case was reconstructed from its title.

**Symptom.** A validator whose key is in both epochs reported ready in the new one without the old one's entries, so replacing the disks one at a time lost them.

**Cause.** The wait exempted every log that consensus writes. That was meant for the current epoch, but a closing one has its own consensus.

**Fix.** A closing epoch counts as fetched once its consensus has caught up, or two peers state that they hold no more. The first condition alone was rejected:
an epoch without a quorum never catches up, so a restart on an intact disk would have kept the validator out.

**Cost.** A member polls the log's sources when its epoch begins to close. If that epoch has no quorum, a member that lacks entries may wait for `close-epoch`,
unless the new epoch needs its vote.

**Test.** `vote_on_an_empty_disk_only_with_the_closing_epoch` on real processes. Its first version wrongly assumed that consensus fetches no blocks without a quorum.
