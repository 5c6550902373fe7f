# Ruling on every fork after one sweep

**Problem.** Witness votes halve a burn's wait, but a forked center and one faulty proposer could leave a tail
[contested for good](bug-undecided-tail.md). Among the satellites alone that cannot be fixed, so the default was two phases.

**Decision.** Witness votes prove only checkpoints that the endorsing centers have cosigned. One honest endorser then makes two conflicting
candidates unobtainable, and holds the ranges between the others. Safety still rests on the satellites alone. This entry covers the root's side.

## Where an endorsement lives

| Option | Result |
|---|---|
| A field of the anchor | The first design. An anchor would wait for its shares, a relay could strip them unseen by summaries, and an idle log could not be endorsed late. |
| **A block item that marks the log's last anchor** | Anchors keep their bytes and never wait, so an absent endorser cannot delay the second phase. |

A share signs the endorsers' epoch too: a rebuilt center may reuse its keys without its records, and its old shares must not count.

## Following the centers

The endorsers were first part of the committee, so each change stopped new blocks for two sweeps. An independent tester (a model) measured what that costs after a fork, when
operators replace the center's validators: the other centers' burns waited up to 7.8 h instead of the 5.1 h of two phases.

That pause also ensured that all checkpoints which a denial can name share one set. Without it, a checkpoint can be witnessed under the old set in a rival of the changing block.

| Option | Verdict |
|---|---|
| Denials skip the old set's checkpoints | Unsafe. The next view can extend the uncertified change with claims, and the ruling would orphan a root-final checkpoint |
| The same, and no vote for claims above an uncertified change | Sound by reading, but safety would rest on a new voting rule, also after readmissions |
| **The registry keeps the last sets, and a ruling accepts each** | Safety is untouched. Two sets' checkpoints are linked if an honest center is in both, since its chain does not depend on the set |

The ruling thus needs an honest center that keeps its validators across the change. Replacing the only honest one is like losing its records. A change no longer waits for a dispute.
Evidence still changes nothing, or a hacked center could cause two-phase waits at will.

## A ruling of 648 satellites

| Option | Result |
|---|---|
| One signature and anchor per denial | Exceeds a block of 192 KiB from about 60 satellites on. |
| Aggregate equal denials | Enough for one chain of blocks. An equivocating proposer can give each satellite another checkpoint, with a range of up to 4 kB. |
| Satellites sign again for the largest checkpoint | One more sweep, and each needs a range of its own first. |
| **Aggregate, and span blocks** | The state keeps the signers so far and their largest checkpoint. A part counts them only if its ranges pass that checkpoint. |

With ranges of about 50 hashes (`large_ruling.rs`), 433 denials of 40 checkpoints take 70 kB in one block. If each names another checkpoint, they take 765 kB
in 8 blocks, each after the last is final.

Parts have no order, so a Byzantine proposer's part cannot strand the others: its checkpoint is endorsed, and so can be linked. A part adds at least 8
denials, which bounds the rounds. The former committee travels as a difference; whole, it would take 136 kB.

## A closed log can grow

With every endorser hacked, or cut off from the news of the closing, one Byzantine denial can name a checkpoint that was signed after it. No rule
excludes that. Take 20 denials that name nothing, one that names X, and 10 silent satellites.

1. The silent ones are honest and have cosigned X, as have its denier and 10 Byzantine satellites among the 20. X is root-final, and must be kept.
2. The silent ones are Byzantine, and X's denier is honest. An honest endorser has endorsed X in time, so the root must rule.
3. X's denier is Byzantine, the silent ones are slow, and hacked endorsers have signed X after the closing.

The messages are the same. The first two force a ruling for X, so the third gets it too. Witness votes without endorsers gave up the second case instead.
The entries were never reported as orphaned, and a burn among them still needs two operators. Honest nodes rule for the smallest checkpoint that their denials allow.

## Readmission

More than `f` wiped satellites left an honest log [disputed for good](bug-readmission-leaves-log-disputed.md) in two cases. Both are fixed in format 4.

- **A restart** lost the adopted locks. They are now stored.
- **The dispute preceded the loss,** so the blocks of the lost locks were gone. Every satellite reports its locks when it sees a dispute, and any `q` reports include
  an honest cosigner of each root-final checkpoint. If the draft adopts the locks of `q` such reports, it says so, and the readmitted satellites need no unknown lock.
  Simply trusting the claims would orphan a checkpoint that a Byzantine proposer has omitted, which two phases would have kept.
  A satellite that was readmitted earlier in the same dispute reports only one of its locks that the claims omit; a second loss can drop the others.

**Open: a forked log after a readmission.** The readmitted satellites sign no denial, so its tail stays contested.

| Option | Why not |
|---|---|
| Name the largest endorsed checkpoint in the reported blocks | A witnessed block that no gateway has seen is orphaned, although a later head in two phases would have held it. |
| Name the endorsers' last checkpoint | Each center reports only its own share. A hacked one and the honest one then name rivals, and either may be fully endorsed. |
| Lock reports carry the endorsed anchor, and gateways link `q` of them before the draft | Sound, by reading. It is a second ruling protocol, for a fork, a faulty proposer and over 10 wiped satellites at once. Not built. |

**Open: `--override-locks`.** Endorsers do not change [its counterexample](bug-readmission-halts-root.md). The honest endorser signs Y and refuses X, but X needs
no endorsement to become final in two phases. Every remaining disk is the same whether X was final or Y witnessed. The test now has exactly these endorsements.
Two phases resume on X in that execution too, so the readmission loses no entry that they would keep; but Y's entries can have been reported as root-final.

## What remains of witness votes without endorsers

A fleet of a96668e5 keeps them until its format is 4, and a tail from before its migration follows its own committee. So their denials and rulings
stay, in `plain_witness.rs` of `core/protocol` and of `space/root`. Nothing else depends on the mode.

## Checks

The model check gives the adversary every endorser's keys for safety, and requires a ruling whenever the endorsed checkpoints of the tail lie on one branch.

| Check | Result |
|---|---|
| All 1,392 trees of 3 blocks that close a disputed log below an endorsed checkpoint | No violation in 1.8 million states and 1.4 million resumptions |
| 500 sampled trees of 3 blocks with two logs, closings, a rejoin and a committee change | No violation in 560,000 states |
| `random_forks.rs`, 1,400 new seeds of 4 to 7 satellites | 628 rulings. 116 tails stayed undecided, all among the 350 seeds without an honest endorser |
| The same, 150 new seeds of 31 satellites, 10 of them faulty | 73 rulings. 19 tails stayed undecided, all among the 37 seeds without an honest endorser |

Naming the largest checkpoint instead of the latest survived the three-block tree meant for it: a satellite that cosigns the rival has commit-voted in that view, so the
closing needs a fourth block to extend. The checks assume an endorser's chain; the simulator runs the real one.
The other long model checks, among them that of readmission, have not been run with endorsers.

`endorsed_forks.rs` in `harness/byzantine` runs 21 whole satellites against 10 Byzantine ones. `mutants/root-endorsed-*.patch` are the wrong rules.
