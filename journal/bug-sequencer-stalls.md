# The sequencer stalled after lost disks, and in term 65,536

**Found by** a review of the documented limits. Tests on virtual time reproduced both. Satellites replace a stalled sequencer, so each cost hours and no data.

**Lost disks.** Wiping 2 to 5 of 6 connected gateways caused no stall, which was the first guess. It took a quorum that lost its state and released a block before it met the other two. It then jumped to their higher commit
certificate, whose position was behind the root's tip, and the next block had to be exactly one above that position. A block now needs a greater position and the tip as its parent, which still excludes two blocks at one height.
If the other two are behind instead, they vote again once their peers have pruned the first conflicting block of the core, after 64 KiB of proposals, or within two idle days.

**Terms.** The position has 16 bits each for the committee epoch and the term. Their upper halves now select the instance of the core, which signs only blocks with those halves. The first instance keeps its identifier, so earlier releases take part in it.

**The leader rule** is unchanged. On the ground, a faulty leader could raise its own time limit far above a latency target of milliseconds. Here the timeout ends at 32 s, and a leader that leaves out an item for twice as long gets no further vote.
`replace_censoring_leader_that_commits_within_every_timeout` raises the timeout first, and the item is in a block within 3 minutes, of a root wait of hours.

**Cost.** None measured. No format changes. More than `f` lost disks can still make the sequencer sign two blocks for one height, if no gateway of a quorum has the first; the satellites then replace it.

**Tests.** `continue_after_quorum_without_sequencer_state_has_run_alone`, `continue_beyond_term_65535` and `continue_after_any_number_of_gateways_lose_their_disks` in `orbital-sequencer`.
