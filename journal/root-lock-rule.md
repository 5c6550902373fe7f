# The root's lock rule

## Problem

A view change must not revert a final block, and each sweep that it takes costs hours. We built both candidate rules;
`lock_rule` in genesis selects one. `root-proposer.md` describes the method and the outage scenarios.

## Options

Each run has two view changes: away from the sequencer and back. Ratios are p50 / p99 to the floor.

| Rule | `ground-outage` | three down | four down |
|---|---|---|---|
| `reports` | 1.02 / 1.37 | 1.01 / 1.72 | 1.02 / 2.46 |
| **`unlock`** | 1.02 / 1.03 | 1.01 / 1.30 | 1.01 / 1.94 |

The p99 waits differ by 4.5, 5.3 and 8.9 hours. Without a view change the two gave the same waits on the other bundled
scenarios (`large-fleet` was not compared). `unlock` loses a view if the new proposer has missed the highest certificate. These runs needed no extra view, but a
Byzantine proposer can arrange it, so `reports` stays available. We did not measure that case.

## Deviations from the starting design

- A report signs only the view and height of the lock, and the base may be any certified block at least as high. Certified
  blocks of one view lie on one chain, so reports need no blocks, and equal reports aggregate.
- A vote stops constraining a satellite once its block is final or conflicts with a final block. After a jump a satellite cannot
  check the ancestry of its last vote, and the strict rule would silence it for the rest of the view.
- Under `unlock`, a block carries no certificate. The satellite uses the highest that it holds.

## Model check

Three production replicas face a Byzantine satellite that proposes every block and controls the network and restarts.

| Search | `unlock`, 3 blocks | `reports`, 3 blocks | 4 blocks in 4 views |
|---|---|---|---|
| All interleavings, one memoized automaton, sorted triples | 4,626,262 states | 13,674,704 | not tried |
| Views entered together | 3,193,044 | 6,640,835 | stopped after 32 CPU-minutes and 8 GB |
| And steps that sign nothing are postponed | 47,417 | 71,676 | 9,137,400 and 17,321,336 states; 29 CPU-minutes, 551 MB |

We expected the ordering of views to matter most. Most states differed only in which blocks a satellite held without voting.
No search found a conflict. Both reductions are argued on paper; the mutants are caught with and without the second.

## What catches a broken rule

| Mutant | Model check, 3 blocks | 200 random seeds |
|---|---|---|
| Quorum too small; vote in an old view; vote not synced | caught | caught |
| No lock; unlock by any certificate; base below a reported lock; votes on two chains | caught | missed |

Twins run honest code, so they rarely propose against a lock. After we made them deaf to blocks and certificates, the seeds
caught "no lock", but first at seed 799. The unbroken code passes 10,000 seeds, of which 9,672 finalize blocks and change views
during the faults. Random faults test liveness well and locks badly.

## The rule `reports`

On entering a view a satellite signs its lock's view and height. The view's first block carries `q` reports, and a certificate for its parent, which is at least as high as each of them.
A view change then costs the complaint sweep, a report sweep, and the uncertified blocks. Only a two-phase fleet can have this rule.

- A satellite complains if a view has no first block after 3 times both voting phases.
- For liveness, a satellite whose rejoin request is certified but not final counts toward `f`.
- A view's first block may extend a descendant of its justified base if it holds the readmission that names that descendant.
