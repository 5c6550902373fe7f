# A mission gate signed a packet that a pending table made hazardous

**Found by** an independent tester (a model).

**Symptom.** The gate signed the packet as routine. Once the table was root-final, its sender could release it alone as the approver.

**Cause.** The gate classified only under the final head, and [its signature counts as a person's](bug-command-port-has-no-sender.md).

**Fix.** After a packet's arrival the gate asks the gateways for the pending operations, and signs only if the packet is routine under both tables.

**Wrong guess.** The first version remembered its answer by queue number. Those numbers start again whenever the queue is empty.

**A second cause.** That left a packet that was signed before a reachable gateway had the operation, and had not run when the table took effect. Nothing in an order showed that a gate had signed it.

**Its fix.** The gate marks such an order at the end of its nonce, which every release decodes. `check_limits` refuses a marked order while it is hazardous, so the approval rules, the ground and the on-board gate all do.

| Option | Assessment |
|---|---|
| An extension of the order | Satellites in flight could not decode it |
| Let the owner sign again | Its signature has the same bytes as the gate's |
| Mark the order only before its submission | A damaged queue that lost that record would issue the packet again under another identifier. So it is marked on arrival, and changed only if its class has |

**Limits.** A satellite on an earlier release ignores the mark, and relies on the ground, which sends it no such order under the new table. A gate of an earlier release sets no mark.

**Tests.** `sign_no_packet_that_is_hazardous_under_pending_table`, `refuse_single_approval_of_packet_that_gate_signed_before_it_became_hazardous` and `reject_hazardous_packet_that_mission_gate_has_issued_as_routine`.

**Cost.** One request to each gateway for the packets that are queued together, and 2 s for them if a gateway is silent. While the table is pending, such packets wait for the gate's operator.
A marked packet that becomes hazardous must be sent again. Its nonce has 80 random bits.

**A third cause.** While no gateway answered, the gate took the final table for the pending one, although its own log had the operation. It now reads that log too, and leaves a packet
unsigned while neither answers (`sign_no_packet_that_is_hazardous_under_pending_table_while_no_gateway_answers`). From format 4 on, the mark is an extension of the order.
