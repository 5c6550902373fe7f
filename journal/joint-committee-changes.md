# Committee changes without a pause

**Built, measured and reverted.** The commit "Keep the root running through committee changes with joint quorums" has the code, its tests, its mutants and its section of the root protocol. The next commit removes it, because a tester broke P2
in its verifier, and it had 400 of the 2,000 seeds that we had required.

## Problem

No block follows a committee change until that is final, which takes two sweeps. A launch with its retirements changes the committee three times.

| `launches.args`, simulated; proof p99 in hours | Seed 880001 | 880002 | 880003 |
|---|---|---|---|
| 9ba1fb51 without launches | 2.76 | 2.87 | 2.91 |
| 9ba1fb51 | 7.39 | 7.15 | 7.35 |
| Joint quorums | **2.85** | not finished | not finished |

In that one run, the ratio is 1.03 instead of 2.7, against a target of 1.15 and a limit of 1. Nothing was tuned, and the passes are the same. In seed 880001 gateways sent 678 MB instead of 488, against 521 without launches, and a pass had 75 kB instead of 64 at p99.
The root had 628 blocks instead of 467. We did not trace the rest of those bytes. The other bundled scenarios were not run.

## Options

| Option | Result, by reading unless stated |
|---|---|
| Candidates outside the committee, and retirements in the admission's block | Not built. The scenario retires a day after each launch, so two pauses of three would remain. Even one per launch covers a tenth of the run, and sets the p99 as before |
| The old committee witnesses blocks that never join the chain | The votes in flight at the handover are lost, so the last sweep's burns wait twice |
| The next committee votes early under its own epoch | An abandoned change returns to a lower epoch, and every mark and lock is ordered by it |
| A larger quorum of the old members alone | It halts for good if `f` members fall silent after the prepare certificate |
| **Joint quorums within one sequence of views** | Built |

## The design

It applies from format 5 on, between committees with endorsers, unless a member gets another voting key. Blocks keep their `committee_epoch`, so views, votes, locks and the sequencer continue. Headers and certificates name their committee by an offset.

1. A certificate for the changing block or a descendant needs a quorum of both committees, and candidates vote for it. Once the change is final, the next committee suffices, also with votes cast before. The header holds
   that committee as a bitmap over the old members and candidates, so an offline verifier needs no further key.
2. No operation or admission follows a change that is not final, so a certificate never covers three committees.
3. The committee's hash covers its changing block. Otherwise a handover on another branch validates the votes for an abandoned change.
4. After a witness vote behind a change, a satellite casts none on a rival branch until the change is decided. The next committee's votes alone become a certificate if the change is revived, so their locks must survive.
5. A dispute satisfies a lock only under the committee of the certified block. Otherwise the next committee resolves it without any holder of the lock.
6. A new view drops an uncertified change for which the old committee has had a quorum. Candidates that fail before their vote, or whose readiness a faulty proposer replays, then cost one view instead of the root.

Every certificate behind the change has a quorum of the next committee, so the usual argument holds among its descendants. One that counts earlier also has a quorum of the old committee, as those of all rivals do.

## Evidence

- **Model check.** Three honest replicas with their true signers, in four pairs of committees, two of them with quorums that share no honest satellite. 14 trees, each in two of them, held: about 280,000 states, and 11,000 resumptions. The three larger, ignored searches were not run.
  Rule 4 needs four honest satellites, and has a scripted test.
- **Mutants.** Eight of the eleven new ones were run, and failed their checks. The three in `crates/core/protocol` were not run.
- **Seeds** 4,800,000 to 4,800,399, before the last change of rule 6: no violation of P2, and seven failures. Four fail on ac3ebec9 too (4800084, 4800228, 4800242, 4800305). Two point to older bugs: [4800013](bug-operation-overtakes-postponed-one.md) and
  [4800234](bug-block-from-future-stops-deadline.md). Seed 4800240 reports a cancelled command as orphaned, passes on ac3ebec9, and is not traced.

## What failed

My first rule 6 dropped every uncertified change. In seed 4800234 the view then failed, apparently because the certificate had formed meanwhile. The narrower rule is in the commit, and was never tested.

An independent tester (a model) found two holes in `RootVerifier` by reading, and showed the last step of each on real processes:

| Hole | Cause | Proposed fix, untried |
|---|---|---|
| **P2.** The next committee's commit votes for an abandoned change verify as a final head, once the same change is final on another branch | Rule 3 has no effect on a commit certificate: the verifier compares the header's committee with the signing one only in the other phases | Compare them in every phase if the header has a joint quorum and the certificate is not joint |
| Leaked keys of a former committee replace the head of a node that knows later ones | Heads are ordered by `committee_epoch` and height, and joint changes keep that epoch | A snapshot's committee must be that of its last handover, and its signers that committee or the previous one. Check a joint head against the known next committee |

The model had the tree for the first hole, and missed it. Its adversary showed each certificate only to a verifier with the handover of the same branch, which is the very assumption that rule 3 had to secure.

## What stands in the way

Both fixes; a model whose adversary pairs any certificate with any available handover, seen to fail first; seed 4800240; and 2,000 seeds on that code, which take two hours with 12 processes on the shared machine.
The tester also noted that the previous committee can sign view certificates for good, and that a readmission takes a quorum of the old committee for a certificate if no report holds its block.
Two-phase fleets and new voting keys would still pause. A forecast would not know that a pending admission's candidates are down.
