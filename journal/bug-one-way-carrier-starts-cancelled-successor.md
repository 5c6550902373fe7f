# A carrier started a successor that another operator had cancelled

**Found by** an independent tester (a model), on real processes without a fault.

**Symptom.** On a one-way crosslink, a carrier sent a burn 15 s before the cancellation of its routine successor, which ran.

**Cause.** Without the target's inventory, [an earlier fix](bug-carrier-starts-cancelled-successor.md) delayed only commands that the cancelling operator had signed. Any operator can cancel a command with one signer.

**Fix.** In a session with the target, the cancellation precedes the earlier commands of every operator.

**Cost.** On a one-way crosslink a command can follow 128 cancellations of another operator, as on a two-way one. Between carriers the order is unchanged.

**Test.** `send_cancellation_of_unknown_command_before_its_possible_predecessor` in `orbital-command`.
