# A validator sent one operator's burns out of ledger order

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** Three burns become root-final together, and the third has another approver. It reaches the gateway second, which can uplink it at once during a pass.

**Cause.** The queue for a gateway serves submitters in turn, and an approved command's submitter is its approver.

**Fix.** A command that needs two signatures and has exactly two goes in the queue of its first signer. Both are valid then, or the command would not be released.

**Rejected.** The first signer of every command: a forged signature would put one operator's flood in another's queue. Verifying it: the queue is filled on the thread that runs consensus.

**Limit.** A copy with a third signature keeps its submitter's turn. Only a predecessor orders commands on every route.

**Cost.** One classification per queued command.

**Test.** `send_burns_of_one_operator_in_ledger_order_whoever_approves_them` in `orbital-validator`.
