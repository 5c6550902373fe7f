# A fork's tail could stay contested for good

**Found by** a review of the requirements against [tail-rulings](tail-rulings.md). The root must resolve any conflict between checkpoints, and the
default mode did not.

**How it showed.** A center forks, and the proposers equivocate with an anchor of each branch. With witness votes, entries of both branches read
`contested` until the end of the run. In a simulated fleet of 4 satellites with one Byzantine, 3 of 8 timings of the equivocation ended so.

**Cause.** No rule can decide that tail. Let 11 satellites report a witness vote for branch A, 11 for B, and 9 neither. Ten of either group may have
secretly signed the other branch too, so either certificate may exist, and may have released a burn. The two executions look the same although every
satellite answers. One phase with 21 votes tolerates 6 faults (n >= 5f - 1); with 10 it needs all 31 votes.

| Option | Result |
|---|---|
| Better rulings | [Tried before](tail-rulings.md). They decide more tails, and cannot decide this one. |
| A ruling by timeout or by governance | Rejected: it can revert a root-final checkpoint. |
| **Two phases by default** | A closing orphans the whole tail at once. All 8 timings ended with a ruling. |

**Fix.** Two-phase finality is the default of `cluster init`, scenarios, random seeds, workloads, the demo and the planner's commands. Witness votes stay
as an option, whose help text and draft state what it gives up. A scenario names its mode, so that the tests on real processes keep their witness votes.

**Cost.** The wait for a root proof doubles; [the measurements](earlier-measurements.md#planning) have both modes. The demo's burn is due 3 hours later.
No format changes.

**Tests.** `rule_on_fork_despite_equivocating_proposers` uses the default. Its twin `..._with_witness_votes` is the expected failure.
