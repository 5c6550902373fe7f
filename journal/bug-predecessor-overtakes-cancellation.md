# A predecessor started a cancelled burn before its cancellation arrived

**Found by** an independent tester (a model), on real processes without a fault. A burn waited on board for its predecessor. Its operator cancelled a campaign,
and then the burn. The next pass carried the predecessor before the operator's ninth cancellation, and both burns ran.

**Cause.** Couriers withheld only the cancelled command. Three other messages start a command that is on board: a predecessor, a confirmation, and the last chunk of an image.

**Fix.** `courier/triggers.rs` withholds all three until the target has signed for the cancellation, which goes first among its operator's. If the command is not known to be on board,
they follow once the cancellation is sent. The ground does this alone, so it also protects earlier images.

**The first fix was incomplete.** An independent tester (a model) started cancelled burns through the confirmation of their held predecessor. A predecessor's confirmations and image wait too.

**Rejected.** All cancellations before all commands: one operator's flood would delay every burn, and a lost frame would still reverse the order. Letting the gate wait on a briefing:
one faulty peer could stop any command. Waiting for a signature in every case: with only an uplink, cancelling the end of a campaign would make its start miss.

**Limit.** A routine command delays only predecessors that its operator has signed. Otherwise one operator could delay any burn by naming it in commands that it cancels.

**Cost.** One round trip for the predecessor of a cancelled command on board; after a one-way pass, the time until a downlink. No format changes.

**Tests.** `triggers::` in `orbital-command`.
