# Replacements and late decisions share one exclusion group

## Problem

To change a burn, operators cancelled it and issued another. The cancellation needs one pass and the new burn the root, so a trial by an independent tester (a model) had no avoidance burn on board
for 3.4 hours. In the other order both can run. A late decision waited for the root too, although its options were known a day earlier.

## Decision

The gate keeps one record per group, beside those of commands: the revision of the last decision, the chosen member, and whether any has started. It changes in the write that starts a member, so the counter
covers it without a new protocol. A replacement is a decision for itself, and a selection is a decision for another member. The default is a plain command, which need not know of its group.

The options were compared by reading, and only the chosen one was built.

| Question | Chosen | Rejected |
|---|---|---|
| What excludes? | The group's record | A cancellation inside the replacement. Two replacements of one burn would both run, and so would a late one after the original |
| When does a replacement take over? | When it is ready | On arrival: one without its image, or past its time, would leave no burn. At the old burn's time: the ground gets no signed fact until then, and cancelling the new burn would revive one that operators believe gone |
| Who signs? | Always two people | The signers of the order's class. The gate cannot know the class of an original that it has not seen, so one operator could end a burn with a routine packet |
| What orders decisions? | A signed revision | `issued_at`, which is one operator's clock. The ledger's order, since a selection has only a receipt, of any center |
| After an old disk | Each member that may have run needs its own confirmation | One confirmation for the group. It would change what a confirmation asserts, and an operator who checked only that command would run a second burn |
| A pruned record | Counts as a start | Keeping groups for 60 days. It only moves the limit |

A gate on an old disk cannot wait for a replacement of which that disk has no trace. The client therefore refuses the original's confirmation until the satellite has reported on the replacement again.

I took a gate's own `replaced` for proof that the original never runs. The model refuted that in 10 steps: a disk without the replacement runs the original after a confirmation, and the first disk returns.
Distrusting every old record would end each group at its first rollback. Every such run needs a logged confirmation, so the client refuses if one is later than the outcome.

## Costs

- A replacement or selection is no cancellation, so the barrier does not cover it. A burn that is overdue after an outage can start on the briefing of the pass that also carries its replacement.
  That is no fault: the replacement arrives after the burn was due, and without the outage the burn would have run earlier. Waiting for a proof and a bundle could also outlast a tolerance of 60 s, and leave no burn.
  `run_overdue_original_unless_replacement_precedes_the_briefing` pins both orders of arrival.
- [A selection waits for one contact](../docs/performance.md#selections). The planner service books it like a cancellation, which that figure omits.

## Tests

`model::groups` gives the gate's model two concurrent replacements, an alternative and two selections. Its operators check only the command that they confirm. Seeds from 16,000,000 draw three groups
around their target's faults. The mutants `gate-forgets-start-of-group`, `gate-ignores-unconfirmed-rival` and `gate-runs-unselected-alternative` remove one rule each.

## Conflicts and attachments

In the same trial, two operators' opposing burns were approved without a warning, and ran 19 s apart.

| Question | Chosen | Rejected |
|---|---|---|
| Where does a client find open burns? | An index of the validators by satellite and last start time, read from a quorum | The follower of all open orders, which reads every satellite's and every entry that is not root-final. Format 3 still uses it. Gateways, which hold no burn before it is root-final |
| What needs consent? | A conflict with an approved command, unless both have one owner and one is untimed | Every conflict. An untimed command overlaps everything for 48 hours, so scripts that queue commands would break, and operators would pass the option always |
| Where is a file? | In an entry, indexed by its digest | In the order, which a pass carries at 16 kbps. At the gateways, which delete uploads and prove nothing |
