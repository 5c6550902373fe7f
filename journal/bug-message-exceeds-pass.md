# An operation that exceeded a pass halted the root and all commands

**Found by** an independent tester (a model), with uplinks of 1 kbps and a hazard table of 60 kB. Each pass sent the same block from its first byte, and no command followed it.

**Cause.** Only heads travelled in chunks. A block, an item or a committee change was one message, and no link state outlasts a pass.

**Fix.** From format 5 on, a pass sends any root message above 16 KiB as a list of hashes and the parts that it names. The parts wait in a store of 4 MiB, so the transfer resumes in any pass, from any peer.
The receiver answers the list with what it lacks. Commands take their turn between parts, and the pass limit now also ends such a message.
In an earlier format, `governance submit` refuses an operation unless half of the next day's passes carry it to a quorum, and the proposer puts large operations into separate blocks.

**Tried and failed.** A second tester broke three shortcuts. The parts shared the store of a head's chunks, which each jump clears, so a waiting operation never arrived while the root advanced.
The refusal counted a pass that was ten days away. And three operations that each fitted went into one block.

**Cost.** 16 bytes per 4 KiB. The parts are in memory, so a restart drops them.

**Test.** Those of `message_sizes.rs` in `crates/space/root`, and `refuse_an_operation_that_no_pass_carries_to_a_quorum`.
