# A packet overtook its port's burn, or the port halted

**Found by** an independent tester (a model). "Heater off" ran before its burn after `--replaces`, after a restart beside another gate, behind an expired packet, and behind another port's backlog of 16,384. A port halted for two days behind an
unapproved timed burn, a lost disk, a lost command or an unread center, and an eviction during a read aborted the gate.

**Cause.** The gate judged a command by its own table of outcomes and by one read, considered only the port's last command as a predecessor, evicted open commands, and resumed whichever queue it found first.

**Fix.**

- A port advances by `derive_status`. A command that is lost or late stays until a later one shows its end. If the head has a group, the successors follow the member in force, or wait for the decision.
- The predecessor is the newest command whose window is open and whose incarnation is current. Successors therefore form a tree.
- A port with 32,768 open commands refuses new packets.
- `ports.json` ties a queue to its ports. Its owner locks the directory, and a gate that has adopted the queue releases it to that owner. This also keeps two telemetry gates from exchanging their queues.

**What the model found** in the first version: removing an ended command from the middle of a port cut its successors off from the earlier ones, so a later repetition reordered them; a replacement was left behind a
predecessor that the port had forgotten; and a command that an unread replacement had blocked was repeated at once.

**A regression,** found by a second tester (a model): without a WAN, cancelling the next packet during an outage of a burn's center made the gate cancel the burn. A command now counts as lost only after 10 s of reads that
miss it, and a hazardous one only once its log has ended. The model asserts that the gate cancels no burn.

**What remains.** A command that expires on its way may have run, so its successor still waits until it is cancelled. If ports with open commands are split between two gates or merged into one, only one queue is resumed.

**Cost.** A start waits for a stopping gate with the same command port. Records of unchecked repetitions and of group members have version 6, which 9ba1fb51 cannot read.

**Tests.** `run_each_uncancelled_packet_once_and_in_order`, `run_successor_after_the_replacement_of_its_burn`, and those in `queue_selection.rs`.
