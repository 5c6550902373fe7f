# A cancelled campaign delays a later burn on a crosslink

**Found by** an independent tester (a model), on real processes without a fault. It is a regression of [an earlier fix](bug-carrier-starts-cancelled-successor.md).

**Symptom.** An operator cancelled 300 steps and then issued a burn. Its only route, a crosslink of 90 s, ended before the burn was sent.

**Cause.** A carrier sends every listed cancellation of an operator before its commands, even later ones. Without an inventory, an order that lacks `issued_at` always counts as earlier.

**Open.** No fix was built. Two were rejected by reading, since each can start a cancelled step. Exempting a command that is logged after the cancellations: a predecessor can be
approved after its successor is cancelled. Exempting one with a later `issued_at`: that trusts the signer's clock, and a later confirmation or image is a trigger too.

**Test.** The expected failure `send_burn_before_the_last_of_many_earlier_cancellations_of_its_operator` in `orbital-command`.
