# Deciding more tails

**Problem.** A tail should stay undecided only if two branches each have more than `f` satellites that are locked on them or silent. The
first ruling needed `q` locks on one branch, a holder of that branch, and a claim on its end. That left four more cases undecided:

| Case | Example with 31 satellites |
|---|---|
| Three or more branches | 7 locks on each of three, and 10 without a lock. 24 deny each branch, but no 21 deny the same two. |
| A lock that conflicts with the closing checkpoint | It counted as silent. |
| The center withholds the branch | All 31 have the same lock, and nobody supplies the range. |
| An unclaimed lock of at most `f` satellites | One honest lock, and 10 silent satellites. |

## Options

| Option | Result |
|---|---|
| Prove with Merkle paths that the locks conflict | Rejected. A common prefix of two locks can be root-final without being anyone's lock, so the proof must reach the first differing leaf, and needs a holder of every losing branch. |
| A second round, in which satellites approve one ruling | Rejected: one more sweep and one more message. |
| **A denial lists the checkpoints that the satellite has cosigned** | A checkpoint is denied by not being listed, which needs no hashes. Each checkpoint has a quorum of its own. |

- **The lock stays in the denial.** If it lies on the ruling's branch, the denial denies everything else, whatever it lists. It is also the
  fallback when the list is too long: 1,024 certificates of about 100 bytes leave room for the ranges in a block.
- **Anchors are stored when a view ends,** not with each vote. Until then the tree has them, and disputes follow only view changes. A healthy
  fleet's record grows by 4 bytes.
- **The closing checkpoint is a boundary of every witnessed chain.** A locked satellite's block lock is of the witnessed block's view or later. So the
  certified block A from which it judges is on that block's chain, or by induction covers it or has the same disputed checkpoint. A satellite may
  therefore deny a branch whose anchors do not continue the closing checkpoint, and has the ranges of every branch that it does not deny. It forms the ruling itself.
- **The ruling's end needs no claim any more.** One honest lock with `f` silent satellites looks exactly like one Byzantine lock that was made after the
  closing. Deciding the first lets the second extend a closed log, if five validators sign. They could do that alone a few hours earlier, and no entry of
  the tail has been reported as orphaned. Requiring a proposer's signature on the lock was considered; it needs a header, a record proof and an old registry per denial, and one faulty proposer defeats it.
  [The review](root-review.md#a-closed-log-could-grow) reversed this decision.
- A satellite now signs its denial even if the same head retires it. A first version let it sign at any later time, until seed 1796 showed a retired
  satellite that ran on an old disk for days: it casts no vote by which a peer could reveal that. The simulator's check had taken the same satellite for one without a lock.
- A valid ruling or resolution could exceed a block, with ranges of 4 kB each. Its deadline would have ended every view. Pools now ignore it.

## A wrong guess

We took the 9 undecided tails of 11 in `random_forks.rs` for the symptom. They are not: the test keeps all `f` faulty satellites silent and gives every
satellite its own branch, and each of the 9 has two conflicting locks. The count is the same now. The test and the model check now assert the exact condition instead, from the branches' names.
In 1,000 seeds, 247 tails got a ruling, and each of the other 260 meets that condition.
