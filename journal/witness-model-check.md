# Witness votes: model check and review

**Problem.** The rules of witness votes had been checked only on an abstract model, in which claims were one flag, and their first
draft was unsafe. Rulings, reports, readmission, storage and the proposer's choice of a parent had only been argued. This work was
done independently of the replica's implementation.

## Design

| Option | Decision |
|---|---|
| Extend the abstract model | Rejected. It is fast, but all five defects below are in code that it does not have. |
| Extend the search over production replicas | Chosen. A tree takes 0.2 s to a minute, so the larger spaces are reduced or sampled. |

- The two-phase trees give each block an anchor of another center. With witness votes those anchors would set locks that refuse every
  rival, and hide every attack. So a block holds only what its shape names: anchors, claims and resolutions of a forked and an honest
  log, and a closing, rejoin or committee change.
- The checker has no rules of its own. Production code decides which blocks are valid, how many votes of which phase prove an anchor, and
  which selections of denials make a ruling. That is why mutants of the verifier fail it too.
- The search took a message for refused if the replica's status did not change. That dropped a certificate for a refused block at the
  height of the certified one. It now compares the certified blocks, and a state's identity includes the checkpoint locks.
- A production satellite witness-votes as soon as it may. Only a complaint separates its prepare vote from its witness vote, so the
  adversary can deliver an equivocation proof. With witness certificates, that multiplies the states by about ten, so both are limited to two blocks.
- Resumption demands more than a new block. The honest log advances while the forked center withholds its ranges, governance closes the
  forked log, the root rules whenever `docs/guarantees.md` says that it can, and the resulting head keeps every root-final checkpoint.

## Results

Four satellites, one of them Byzantine. With the fixes below, no run violates safety or resumption. The last column counts the resumptions that needed a
second view; a third is a failure.

| Test in `model_check/witness.rs` | Trees | States | Resumptions | Second view |
|---|---|---|---|---|
| `resume_from_every_state_in_two_blocks` | 3,250 | 364,206 | 364,206 | 0 |
| `check_complaints_and_witness_certificates_in_two_blocks` | 2,254 | 1,676,568 | 1,398,116 | 160 |
| `check_every_operation_in_three_blocks` | 2,755 | 2,066,714 | | |
| `check_forked_log_in_three_blocks` | 2,741 | 1,653,316 | | |
| `check_two_logs_in_three_sampled_blocks` | 500 | 563,431 | 357,186 | 341 |
| `check_two_logs_in_four_sampled_blocks` | 60 | 536,682 | 267,070 | 278 |

Only the first resumes from every state, and the others from one state per combination of signatures. The second repeats a
subset of the first's trees, and the next two cover every forked tree of a reduced set of anchors and claims.

## Defects

Each was found by reading, and has a test that fails with the named patch, `mutants/root-witness-*`.

| Defect | Effect | Fix | Patch |
|---|---|---|---|
| A new view could extend an uncertified committee change, after which no block can hold claims. | The locked satellites refused every view. | Such a parent must cover every lock. | `extends-committee-change` |
| A satellite reported in a dispute only for its own omitted lock or another's unknown one. A faulty satellite could show an unknown lock to the proposer alone. | An honest log's resolution waited for good, without a deadline. | Every satellite reports in a dispute. | `no-report-in-dispute` |
| A readmission's base was the highest reported block, and adopted locks took it for final. | A rival block reverted or orphaned a reported root-final anchor. | Reports carry the witnessed anchors, and the base must keep them. | `readmission-reverts-anchor` |
| The adopted locks were the largest of all reports. | One faulty gateway displaced every true lock on a forked log. | The reports contribute in turn. | `reporter-displaces-locks` |
| A readmitted satellite stored unknown locks from the certified block. | It refused a base with a resolution, and could vote for nothing else. | They are adopted locks, judged from the base. | `readmission-refuses-own-base` |

For the third, judging the adopted locks from the certified block was considered and rejected. A lock is no proof, so a faulty gateway
could then name any anchor that a proposer had merged into a larger one, and revert a block that may be final.

## Wrong guesses

- The first oracle for rulings expected one whenever a quorum of locks were prefixes of one claim. It failed on a lock that conflicts with
  the closing checkpoint: no ranges lead to it, so its holder supports no ruling and counts as silent. That is the documented
  limit. A proof of the conflict in the ruling would lift it, but is not built.
- Clearing the claims at a closing looked like the mutant for "orphan a disputed tail". The search found no violation, since the locked
  satellites refuse that block. The mutant now keeps the claims and misreads them.

## Not covered

More than four satellites, the length of deadlines, eviction and openings of epochs are outside the search. [Readmissions](readmission.md#the-model-check), and that a deadline ends each failed view, were added later. Rule
tests and random seeds cover all but the eviction of a lock's branch, which was only read.
