# Seed 701482 reported a broken P5

**Found by** the random seeds: "command 0 was accepted before 3 satellites could have voted; phase_count is 2".

**Cause.** The fault was the observer's. The fleet had witness votes from genesis, so one sweep suffices. The observer inferred that only from a final head of committee epoch 0. In this seed
the first final block rotated a satellite's key, so it took witness votes to begin with that head, after the acceptance.

**Fix.** The observer reads the genesis committee. The bound for one sweep still applies to the command, and it meets it. The product is unchanged.

**Test.** `keep_promises_when_first_final_block_changes_committee`.
