# After an old disk, a confirmed replacement waited for an original that had ended

**Found by** an independent tester (a model). The original was signed as `replaced`, and 100 commands followed. After a start from an older disk, the confirmed replacement was missed.

**Cause.** The gate waits for the record of each rival. Gateways returned only their newest outcomes, and older ones only of predecessors.

**Fix.** Gateways fetch and return the outcomes of the members that a held order names, as they do for predecessors. Those lead the list of returned outcomes, after which a gate would end an overdue member, and its group, as `effect-unknown`.

**Cost.** One request to the validators per ended rival that a gateway no longer holds. An outcome that only a replaced key has signed does not count, so the group then stays blocked.

**Test.** `return_ended_rival_of_a_held_member_to_a_starting_satellite` in `orbital-command`.
