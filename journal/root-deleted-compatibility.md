# What the root kept for old releases, and why `lock_rule = reports` stays

A fleet now upgrades through a96668e5, so the root needs to interoperate only with that release.

**Deleted.** The fast path's messages and voting rules, `--discard-uncertified`, and the checks of software versions below 4. The tags of the messages stay reserved, and a summary keeps 12 empty bytes, because a96668e5 decodes them.

**A stored fast lock.** It can bind only while its block is above the final head, which the upgrade through a96668e5 outlasts. For a record of 10e8ad4 that is opened directly, I first wanted to store the lock as the last commit vote. That is unsafe: a restarted satellite signs its last votes again, and would commit-vote for a block without a prepare certificate. Such a satellite rejoins instead.

**`lock_rule = reports` stays.** A committee change could take a fleet to `unlock` safely. Locks end with their committee, and the changing block is the base of the next one, which is how `enable-witness-votes` does it. But the code cannot go in the same release:

1. Until the switch, this software flies beside a96668e5, which takes the rule from genesis. The operation that switches must itself be finalized under the old rule, possibly across a view change.
2. The rules do not mix within a committee. Under `reports`, a satellite votes against its lock if a quorum of reports justifies the view's first block, and refuses a first block without them. A satellite under `unlock` signs no reports, and refuses a first block that has them. With over a third on each side, the first view change halts the root.
3. The only committee change of a96668e5 that leaves `reports` enables witness votes, for good. That allows undecided tails, so an upgrade cannot demand it.

So it takes two releases. One adds a committee change to `unlock`, with a field in the committee so that a node that jumps knows the rule. The next one requires that change and deletes the rule. The first step alone would only add code.
