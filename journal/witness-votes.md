# Witness votes replace the fast path

The [fast path](fast-path.md) needed 28 satellites and every gateway, so one missed pass too many or one restart closed it. One-phase
agreement on a block cannot do with less. But an entry needs only its checkpoint to be irrevocable, and an honest center's checkpoints
never conflict. So satellites now cosign checkpoints, and blocks keep two phases. The rules had been checked on an abstract model;
`docs/protocol/root-protocol.md` states them as built.

## Against the fast path

Simulated, with 31 satellites, 300 commands and one seed. The waits are p50 / p99 in hours. The fast path's figures are from the binary of 10e8ad4.

| | Fast quorum 28 | Witness votes |
|---|---|---|
| `short` | 3.97 / 5.26 | 2.52 / 3.75 |
| `ten-byzantine` | 10.81 / 16.30 | 5.33 / 9.66 |
| `no-wan` | 17.96 / 25.87 | 11.83 / 20.41 |
| `no-quorum` | 4.20 / 25.40 | 2.68 / 21.08 |
| `ground-outage`, with two view changes | 4.61 / 13.84 | 3.15 / 13.84 |
| `sparse` with 24% of the passes missed and 15 minutes of drift | 11.21 / 15.56 | 7.24 / 10.34 |
| Satellites that must answer after all gateways equivocate | 27 | 21 |
| A block, and so a governance operation, is final after | one sweep of 28 | two sweeps of 21 |
| A fork's tail | always ruled on | may stay undecided |

The fast quorum of 21 had the same waits with a WAN (5.34 / 9.67 in `ten-byzantine`), but after an equivocation only governance could
resume it, at the cost of P2. With checkpoint locks a conflict stops one log instead of the root.

## Decisions

- **One denial per satellite, with an exception.** The design denied only a whole tail, and suggested denying each claim by itself. That is
  unsafe as stated: a dispute satisfies a lock even if the claims omit it, so the sole remaining claim need not be the witnessed branch. A satellite
  also cannot tell whether its lock extends a claim. It now denies everything except its own lock, and a ruling links 21 exceptions with Merkle ranges.
- **A ruling takes two phases.** With few locks, rulings for two branches can both be valid, and a ruling must override the losing locks or it
  would fail with 10 satellites silent. So a ruled log carries a flag, and witness votes prove nothing about it. Withholding witness votes until the ruling is final would
  have delayed the other centers by a sweep.
- **A ruling ends at a claim, or at the exception of 11 denials.** Otherwise one Byzantine satellite and the convicted validators could
  extend a closed log. The price is one more case of an undecided tail.
- **A ruling can carry the former committee,** and satellites keep locks on undecided tails across a committee change. Otherwise the usual operation,
  `close-epoch` together with a rekeying, would always leave the tail undecided.
- **Every node selects the parent of a view's first block as its tip.** The parent's registry names the proposer. If only the proposer fell back to the certified
  block, a pending change of the proposers would leave nobody entitled to sign.
- **The view certificate goes last while the view has no block.** The proposer cuts its block 3 s after it enters the view, and needs the locks by then.
- **Only an unknown lock withholds a resolution,** and only until 21 others have reported. Withholding it on any objection would let one Byzantine
  report, or a proposer that omits claims, stop an honest log with no deadline running.
- **Nodes resolve disputes from their pending anchors.** After an equivocation most honest logs are disputed too. The abandoned blocks hold their ranges, so they resume in the
  next block, without a trip to a validator.
- **`lock_rule = reports` stays.** Satellites on 10e8ad4 reject a view's first block without a justification, and satellites under `unlock` sign no reports. With
  half of the fleet upgraded, the first view change would stop the root, and with it the software loads. Such a fleet moves to `unlock` when it enables witness votes.

In 24 seeds of `random_forks.rs`, where the center forks and every proposer equivocates for four days, 23 had a dispute. Of the 11 logs that
closed in one, 2 got a ruling and 9 stayed undecided. The Byzantine satellites sign no denial there, and the fleets have 4 to 7 satellites.

[Rulings](tail-rulings.md) later replaced the first and third of these decisions.

## A readmission that stopped the root

Three of 2,800 simulator seeds stopped for good after a readmission. Its base was an uncertified block, and the intact satellites were locked on
another branch. No child of the base could cover or dispute their locks, and proposers extended nothing else. After such a loss, nobody can tell
whether the base was final or the other branch was witnessed. Letting one report move the base would let one faulty node revert a final block, so it takes more than
`f`. All three seeds then resume. With fewer refusals and further satellites silent, governance must still draft again.
A later reading found that reports from before a wipe were counted too, so that a wholly wiped fleet could again drop a reported final block. They are now ignored.
The rule was still unsafe, and [is gone](readmission.md#the-model-check).

## The bytes of a pass

Blocks now stay in flight for two sweeps, and we expected them to make up the largest passes. They are only half of them. The rest is commands
and outcome proofs for a busy satellite. The table has the p99 of a pass in kB, and for the last scenario the wait.

| Once the budget of 140 kB is used up | `ten-byzantine` | `sparse`, half of the passes missed | Its wait (h) |
|---|---|---|---|
| All blocks are sent (10e8ad4) | 191 | 272 | 23.28 / 28.76 |
| Blocks up to 120% | 201 | 212 | 15.94 / 25.94 |
| Blocks up to 110%, and 8 proofs for the peer | 197 | 198 | 17.40 / 27.59 |

Commands for the peer stay unlimited, because a pass later may be too late for them. The largest single passes therefore still have 260 to 330 kB.

## Deleted

Endorsements, gateway nonces, releases, the three fast quorums and `Routing::Flooding` were last in 4ba8b15. What remains decodes the messages and
records of 10e8ad4, verifies its certificates and blocks, and honors a stored fast lock.
