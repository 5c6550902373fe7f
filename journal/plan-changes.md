# Plan changes bypass the root

## Problem

Plans change daily. Each change needed the offline governance keys, waited hours for the root, and sent the whole plan to
every satellite: 407 kB for one cancelled pass of the default plan. Passes booked for an urgent command were over before the
fleet knew of them.

## Where a change lives

Only the last option was built; the others failed on paper.

| Option | Drawback |
|---|---|
| A governance action that one planner signs | Each change makes a new registry, which goes whole to every node that catches up and over one-way passes. A stolen key could fill the pool of operations, or advance the sequence until the draft of its own revocation expires. |
| A new kind of root item | It changes the root's state and every stored head, and gateways would still need a second path to use it at once. |
| A difference between blobs, by content-defined chunks | It saves bytes, but keeps the offline keys and the wait. |
| **A signed ledger entry that nodes flood** | Nodes disagree for a few hours. Nothing needs their agreement: deadlines and routes are local decisions. No stored format changes. |

## Merging and growth

| Option | Drawback |
|---|---|
| A chain, in which each difference names the previous plan | One missing link blocks the rest, two planners conflict, and the chain only grows. |
| One cumulative difference per planner | With a rolling horizon it soon is the whole plan. |
| **A set in a fixed order, whose members expire two days after their last contact** | A full share must evict. The drafter predicts that, and restates the plan if it would lose something. |

New elements move every pass by seconds, so removals plus additions would be twice the plan. A difference can instead
clear a range of starts, and the drafter takes the smaller form for each part. A year of daily extensions of a 7-day plan
holds at most 9 changes. [The measurements](earlier-measurements.md#plan-changes) have the sizes.

A property test found a fault of the first restatement: it cleared from the target's first contact, so a cancelled contact that
had started earlier survived. It now clears everything.

## Deadlines under a forged plan

| Option | Result |
|---|---|
| Let changes shorten a leg | A claim of permanent contact caused 5 view changes in 30 hours, in a healthy fleet with a pass every 4 hours (mutant `deadlines-trust-planner`). |
| Only the existing limits of 12 and 48 hours per leg | An empty plan would let a faulty proposer hold finality for 10 days. |
| Ignore changes for deadlines | Once the base plan has ended, every leg has its limit, for good. |
| **From the base plan's leg to 6 hours more; after its end, from that leg's upper quartile** | No view change in the same run. An empty plan adds at most 24 hours to the heartbeat deadline and 30 to that of finality. |

The price is that a better schedule from a planner does not speed up the replacement of a proposer, and does not reorder the
proposers. Governance does both with a new base plan. We took the upper quartile, not the median, because a leg starts just
after a pass and is then longer than one that starts at a random time.

## Changes that exceed a pass

We first sent each change as one message, assuming that 16 KiB fits any pass. Random seeds 8667 and 9225 have short passes with
uplinks of 2 kbps and 20% loss. Every pass restarted the newest change from its first byte, which also blocked the older ones.

| Option | Drawback |
|---|---|
| A lower size limit | A week of a large fleet's plan would take much of a planner's share. |
| Chunks from any peer in one buffer | The signature covers only the whole change, so one faulty peer could corrupt every attempt. |
| **Chunks of 1 KiB, one buffer per peer, and its length in the inventory** | Up to 17 KiB of data per peer, and several peers may send the same prefix. |

## Other resources

Without a budget, 40 forged changes took 480 kB of one pass (mutant `plan-changes-fill-pass`). With it, and with the lowest
priority, the burn of that test arrives within a minute of its undisturbed time.

A route costs the square of the simultaneous contacts, so a million overlapping ones would stop a satellite's processor. The
limit of 64 added contacts per sender and hour leaves 1,920 of them. The worst plan that we found within the limits has 560,000
contacts: 0.6 s to compute, and 0.24 s for a route that reads all of it (`measure_cost_of_largest_forged_plan`, a test build, one run).

A change does not carry its receipt. That would prove that it is logged, but would cost several times the 131 bytes of a small
change, and a satellite with an old registry could not check it.
