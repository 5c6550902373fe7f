# A second reading of rulings, readmission and the limit of a pass

The reader had written none of d37b94d3, bbc93384, b71cf730, a7feee12, 7d6c2d2e and c1e27ab2.

## A closed log could grow

A ruling could end at any checkpoint that one denial named. Five validators could sign entries after the closing was final, and one faulty
satellite could name them as its lock and submit the ruling. That worked although all 30 others denied the whole tail, and needed no fork: stolen
keys and a dispute at the time of `close-epoch` sufficed. A burn still needed its two operators. No entry that the root had orphaned could return, since a
disputed tail reads `contested` and has one ruling. The original design let only claims win, and had no such cost.

One honest unclaimed lock with `f` silent satellites looks like one faulty lock from after the closing. A rule without evidence of a lock's
age decides both or neither.

| Option | Result |
|---|---|
| Decide both | Closing an epoch no longer revokes its validators' keys. |
| The last anchor is a claim, or the lock of more than `f` satellites, as before d37b94d3 | Satellites on one busy branch all have different locks, and beyond 32 checkpoints list no others. If the claims omit them, the tail stays undecided with nobody silent. |
| **The last anchor is a prefix of a claim, or of more than `f` satellites' checkpoints** | The ruling carries further ranges as evidence, which stay orphaned. |

In 1,000 seeds of `random_forks.rs`, 241 tails now get a ruling instead of 247, and 266 stay undecided instead of 260.
An honest satellite that has not yet left an old view can still cosign a new entry for that view's faulty proposer. With `f` more it looks like a witnessed one.

## A satellite without a transmitter could not catch up

A one-way pass sends every committee change from the first, and then the registry, after all other root traffic. The limit cut each pass off at about the
same point, so a satellite that had missed a later change never got it. These messages now pass the limit.

| Other traffic at the limit, by reading | Why it does not starve |
|---|---|
| Votes and certificates | They precede the blocks, and the root has at least three quarters of the bytes, apart from inventories and cancellations. |
| Catch-up in two-way passes; plan changes | They resume from the peer's summary or inventory. |
| A large registry, block or item | The limit is checked between messages. |
| 301 satellites | Their limit is 1.4 MB, and a pass of 8 minutes carries 0.96. |
| Satellites on 10e8ad4 | The limit changes no message. |

## Readmission

The reading found no second root-final branch, no ruling that orphans a witnessed checkpoint, and no reverted block inside the fault model.

In seed 901 the root halts until governance drafts again: more than `f` satellites are wiped, the proposer equivocates, and intact satellites lock on
rival blocks above the uncertified base. Allowing claims on any ancestor of a lock's block would resume it. But a lock also stands for the earlier locks that it replaced, and
denials assume that a dispute starts at a certified checkpoint. That would weaken the prepare rule of every fleet for a halt outside the
fault model, in which governance already acts. The halt stays. The warning of `--discard-uncertified` named only blocks; it now also names
governance operations and the root-final entries of a forked log.

## The changed checks

| Check | Verdict |
|---|---|
| `keep_a_readmitted_base_against_reports_from_lost_disks`, replaced | Stricter: no reports move the base. |
| `leave_a_readmitted_base_that_more_than_a_third_refuse`, reversed | Right, since it pinned an unsafe rule. The model check covers resumption after a second draft. |
| A ruling for one unclaimed lock, expected | It pinned the defect above. Restored. `rule_for_a_branch_that_its_center_withholds` now has a claim on its branch. |
| The root tests' condition for an undecided tail | Stricter than before. It now also allows an unclaimed branch with at most `f` locks. |
| The simulator's condition | Stricter than before, and changed likewise. It still demands a ruling only if a quorum's locks lie on one branch. |
| The simulated operator's second draft | Too wide: any rival block allowed it, even in two phases. It now needs a checkpoint lock above the certified block. |
| The model's exception for more than `f` unknown locks | The design lists this halt. It now also needs the log to be disputed. |
| Its exception for a hidden certificate of a conflicting branch | Sound: only outside the base's chain, where the readmitted satellites count as faulty. |
| A retired satellite with a lost disk counts as silent | Right in kind, and for liveness only. Still too wide by a satellite that rejoined before the dispute. |
