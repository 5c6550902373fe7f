# Checks that earlier commits had loosened

**Found by** a review of changed tests.

| Commit | What it removed | What checks it now |
|---|---|---|
| d465debc | A second branch that starts after the first has a certificate | `keep_promises_if_second_branch_starts_after_a_root_final_entry` forces that order. That order need not produce a fork. If the second branch gets a receipt, the test requires the conviction, and that the entry reads `orphaned` |
| cd091af1 | A second branch that gets its receipt after the root has finalized the first | `convict_forking_validators_whose_second_branch_follows_a_root_final_entry` forces that order, and requires the conviction, and that the second branch's entry reads `orphaned` |
| 97eae5fa | The ruling within 4,500 mission seconds of the fork | `rule_on_fork_before_its_end_in_simulation`, with the same scenario and bound on virtual time. On real processes the bound was 22 s of wall time, and measured the machine's load |
| 5d2685a2 | A receipt for all 24,000 entries under a delaying leader | `acknowledge_every_queued_entry_despite_leader_that_delays_with_valid_messages`, with the same load, fault and assertion. Its clients queue without bound, since refusing under overload is specified. The test that bounds the refusals stays |

The race of cd091af1 had failed because the observer flags `ground-final` after any client has read a rival as root-final. P3 binds only a client or validator that has that root block, which a branch
that is cut off cannot have. The forced order therefore reads the entry only by waiting for its ruling. The observer is unchanged.
