# Readmitting satellites when no quorum is left

## Problem

A satellite that has lost its vote state waits until its rejoin request is final. With 11 of 31 waiting nothing becomes final,
and the root stopped for good although all 31 ran (C5). No protocol can recover by itself: the 11 may be the only ones
whose locks protected a final block. Someone must vouch for what they forgot.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Resume after a timeout | An attacker who can wipe and partition gets a fork with no human decision |
| Governance signs a new head or committee | Two offline keys could revert any block, and every verifier would need a new rule |
| A lower quorum for the rejoin block | The same loss of P2 |
| **Governance names a certified block; the named satellites take it as their lock** | The operation must act before it is final |

Certificates, proofs and intact satellites are untouched. The readmission is an ordinary operation in the pending pool.

## What the first sketch got wrong

- **A lock is not enough.** The satellites also forgot their prepare votes, and could certify a second chain in the same view.
  They now vote only in a later view. The readmission makes every satellite complain, or the view would last until its deadline.
- **The lock became a vote.** A restarted satellite signs its last vote again, and would have commit-voted for the base in an old
  view. It now does so only in its current view.
- **A readmission could be replayed** after a second wipe. It names each request's nonce.
- **The new nonce never reached the ground.** Pools kept one request per satellite, the first. The nonce now starts with a counter,
  a satellite that sees its own older request outbids it, and pools keep the greatest, at a bounded rate.
- **One faulty gateway could void the readmission** by reporting the greater nonce of an earlier start, which it had shown to
  nobody. The draft now names the request of every report.
- **Voting opened the gate.** A readmitted satellite still has its old incarnation and could repeat commands. It has its own standing.
- **Under the `reports` lock rule** a certified base may already hold the rejoin, so the report must name that incarnation.

The readmission is not stored: an old disk would otherwise bring it back. A restart before the rejoin is final needs another.

## Result

| Case | From submission to finality |
|---|---|
| Replicas on virtual time, 11 of 31 wiped, one seed | 4 h |
| 3 to 7 of 7 wiped or rolled back twice, both lock rules, 20 runs | 6 to 12 h |
| Real processes, 11 of 31 wiped, 1,200 times real time, one run | 7.3 h (22 s) |
| Real processes, 15 of 31 rolled back by 20 h, one run | 7 h (21 s) |

## A final block without a certificate

Three of 10,000 random seeds (4606, 5724 and 9580 of 10e8ad4) wiped all four satellites at once and ended with conflicting final
blocks. The checker excused them, since the satellites had commit-voted above the base. In 5724 that was wrong: block 10 was final on
board, a gateway reported the block, and only its certificates were lost. The base was block 9, the highest certified one.

| Option | Why not, or result |
|---|---|
| Store the highest reported block as each satellite's lock | Two readmissions with conflicting uncertified locks split the fleet for good, since only a certificate releases a lock |
| Let the readmitted satellites certify the block again in its old view | They may have voted for a rival in that view, and with fewer than a quorum wiped no certificate forms |
| Put the block in the existing `base` field | A satellite on 10e8ad4 waits for a certificate at `base`, and never resumes |
| A second `ReadmitSatellites` action, without requests, in the same operation | Chosen. It needs no new encoding, old satellites resume on the first action, and a newer operation replaces the constraint |

Reported blocks had been trusted because an endorsement covered their hashes. Now a block alone moves the base, so the draft verifies
its proposer's signature and its anchors. A block that holds the current nonces of more than `f` satellites was built after the loss, and
cannot be final; without that test, a branch built after the loss could outrank the final one.

Under `reports` a view starts from a certified block. I first allowed any descendant of that block. That is safe, but
`accept_only_a_justified_base` pins the stricter rule, and any proposer could then have split old from new satellites. So the block must carry the
readmission itself, and its validity still depends only on its content and ancestry.

In 4606 and 9580 no gateway had the final block. Nothing on the ground can keep it, so the draft warns whenever a quorum was wiped.

## The model check

With witness votes, intact satellites that are locked on another branch refuse an uncertified base. The first repair let more than `f`
lock reports move the base. `model_check/readmission.rs` now wipes two or all three honest satellites in every state of the search, drafts
with the production code, tries every first block of a Byzantine proposer, and then resumes. What follows the wipe depends only on the
intact satellite's state, so it is computed once per such state, and a tree takes seconds.

| Defect | Found by | Fix |
|---|---|---|
| `f` false reports and one true one moved the base, which reverted a final block that a gateway had reported. | Reading | Only governance moves a base. |
| Showing a readmitted satellite the base's own certificate released it from the base, while its lock stayed lower. It then voted for a rival of a final block. This needs no witness votes. | The search, in its first second | It must then extend the certified block. |
| A rival's certificate of an earlier view released it too, and the draft did not name a block of a later view that bypasses the certified one. Both can be final. | Reading, after the second | Only a certificate of the base's view or later overrules it; the draft names such blocks. |
| The proposer judged the intact satellites' locks from the base, which they do not take for certified. It omitted claims that they need. | Reading | Each lock is judged as its holder judges it. |
| A readmitted satellite did not report its unknown locks, so proposers repeated a resolution that it refuses. | The search | It reports them once it refuses a block. |
| Anchors that only the wiped satellites had witnessed were lost with a discarded block, or to a hidden certified dispute. | Reading | The anchors of all reported branches are adopted. |

With the fixes, 701 trees of two and three blocks pass, with 109,392 states and 187,116 readmissions. 657 of those need a second draft.
Two limits remain, and the search excepts them. More than `f` satellites that rejoin during a dispute stop that log until its closing; postponing
their rejoin would let a hacked center keep their gates closed. And an entry outside the base's chain is lost if a hidden certificate is for a conflicting branch.

No rule can leave a refused base safely. Take four satellites, of which 1 and 2 are wiped, 3 is locked on Y, and 4 is silent. Either 1, 2 and 4
finalized X, or 1, 2 and 3 witnessed Y, and all remaining disks are the same in both cases. A proof that X is not final needs `2f + 1`
intact satellites, and there are at most `2f`.

| Option | Why not, or result |
|---|---|
| Intact satellites take the base for certified | It always resumes, but an incomplete draft then reverts a checkpoint that `f + 1` intact satellites protect |
| Merkle links between each lock and the base's checkpoint | Safe, and live for honest logs. It needs a new item and running validators, for a mass wipe during an equivocation, and forked logs still need the next option |
| **The draft prefers the branch that intact satellites accept, and governance can draft again from the certified block** | Every branch can be final, so the preference loses nothing against the earlier choice by height. The second draft keeps the reported entries, unless a hidden certificate is for another branch of their log |

## The base and the locks

Of several branches, the draft prefers a base that the intact satellites accept. The satellites vote only for descendants of the base. They take the highest certified block as their lock, and adopt the checkpoint locks and the blocks' anchors that the gateways know of. Intact satellites keep theirs unless the draft overrides them, and a block still needs 21 signatures. A satellite
that restarts before its rejoin is final needs a new readmission if fewer than 21 others still vote, and so does one that has not resumed when a committee change becomes final. A readmission names
one start of each satellite, so that it cannot be replayed after another loss. The root resumed in 4 to 12 hours in tests.
