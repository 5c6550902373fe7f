# A command overtook an earlier one in a pass

**Found by** a review of `pop_batch`.

**Cause.** A message holds the commands that share one finality proof. If the first and third of three commands shared theirs, both went before the second, and a gate starts a due command on arrival.

**Fix.** A message takes no command that follows a skipped one for the same satellite.

**Limit.** This keeps the order within a class and a round. A command of another class, operator or route can still arrive first; only a predecessor orders those.

**Test.** `share_no_proof_across_an_earlier_command_for_the_same_target`.

**Cost.** Such a proof is sent twice.
