# A mission gate signed a packet that a pending table made hazardous

**Found by** an independent tester (a model). **A part of it is open.**

**Symptom.** The gate signed the packet as routine. Once the table was root-final, its sender could release it alone as the approver.

**Cause.** The gate classified only under the final head, and [its signature counts as a person's](bug-command-port-has-no-sender.md).

**Fix.** After a packet's arrival the gate asks the gateways for the pending operations, and signs only if the packet is routine under both tables.

**Wrong guess.** The first version remembered its answer by queue number. Those numbers start again whenever the queue is empty.

**What remains.** A packet that was signed before a reachable gateway had the operation, and has not run when the table takes effect. Governance lists such a packet and needs `--void-commands`, unless
it arrives in between. A full fix needs a mark in the order that satellites enforce, which those in flight cannot decode. A mark that only the ground's tools check was not built.

**Tests.** `sign_no_packet_that_is_hazardous_under_pending_table`. `refuse_single_approval_of_packet_that_gate_signed_before_it_became_hazardous` is expected to fail.

**Cost.** One request to each gateway for the packets that are queued together, and 2 s for them if a gateway is silent. While the table is pending, such packets wait for the gate's operator.
