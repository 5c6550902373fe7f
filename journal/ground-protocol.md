# The ground BFT protocol

## Problem

A receipt must arrive in 3 ms. A sync costs 0.44 ms with 7 writers on one disk and a message about 0.1 ms (figures from the
design study), so the number of syncs on the path matters most. The same core must recover from an old disk, stay silent
when idle, and carry a payload that it knows nothing about.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Simplex with a stable leader (the study's suggestion) | A slot's nullify and finalize votes exclude each other. After all 7 restart, nobody knows which of the two it has sent, so nobody may send either, and the slot never ends. Avoiding that means trusting the disk, and a sync before each kind of vote. |
| PBFT's view change, with signed lock reports as proof | A report is a promise never to vote in the old view again. A member that forgets it after a disk loss makes its old report a lie, at any later time. |
| Chained HotStuff-2, votes to the leader only | A fraction of the 84 messages per block, but two more hops, and a block commits only through its successors, so an idle chain needs empty blocks. |
| **Two phases, all-to-all, with Tendermint's lock rule** | Each voter checks its own lock when it votes, so no signed promise can go stale. Complaints bind nothing, so a member may always complain. |

## What follows from the choice

**One sync per block.** Since a restarted member never votes again where it may have voted
(`ground-recovery.md`), a prepare vote needs no record at all. Only the lock must survive, with its blocks. The first plan
synced the block on arrival and the lock later; on one log the second sync queues behind the first, so both were on the
path. Now both go in one sync. The commit needs none: a quorum holds the lock durably, so it commits again if forgotten.
That argument fails in a forked center, so the [safety review](safety-review.md) added a sync of the commit record.

**The core holds votes back, not the driver.** Commit votes and reports are derived from a copy of the state that changes
only when a sync completes. The driver may send everything at once and cannot get the order wrong.

**Blocks name no view.** A new leader proposes the locked block itself again. With a fresh block on top, as in HotStuff,
each failed view could lengthen the uncommitted chain without bound, and the core would need empty payloads.

**A block carries the application's position.** A commit certificate then names a log size, which is all that catch-up needs.

**Handlers only record; one loop applies the rules.** It costs little: without signatures a block takes 8 µs per replica,
and with them 200 µs or more (`examples/measure_core.rs`).

## Wrong guesses

- *"Voting for an ancestor of my lock is harmless."* It was meant to help slow replicas complete a quorum. But it can give
  height 9 a certificate in a new view while height 10 is committed in the old one, and that certificate outranks the locks
  that protect height 10. Found while writing out the safety argument. Test: `refuse_ancestor_of_lock`.
- *"Everyone may adopt any higher certificate."* Safe, but a Byzantine member can withhold one and reveal it to a single
  replica just after each new leader's first proposal, and so fail every view. Followers adopt only the leader's.
- *"The leader takes the highest reported lock."* Prepare votes are not synced, so after a joint power loss a genuine
  certificate can exist whose blocks no honest member has. A report counts only once its blocks have arrived.

## Not done

Commit votes arrive over TLS, so a member could commit without verifying them, which would save a third of the core's
signature time. But one bad signature then leaves it with no certificate to show a lagging member, which may be needed
for the next quorum. Not built.

## How it is checked

The simulation found two bugs, both of liveness (`ground-timeouts.md`, `ground-recovery.md`). The first 300 seeds showed
neither; 4,000 showed both. After the fix of the first, 30,000 seeds passed, although the second was still there: the fix had
shifted the timing. It was found again only by undoing that fix and replaying the old seed. An unexplained failure must
not be dropped because it stops appearing.

Which check catches which broken build (failing seeds out of 300):

| Mutant | Simulation | Smallest model | Rules |
|---|---|---|---|
| quorum too small | 78 | yes | yes |
| no lock | 15 | yes | yes |
| no sync before the commit vote | 2 | yes | yes |
| no recovery | 141 | yes | yes |
| recovery ends early | 97 | yes | yes |
| commit before the sync | 300 | no | yes |
| recovery ignores reported locks | 0 | no | yes |
| recovery accepts stale reports | 0 | no | yes |
| votes on two chains | 0 | no | yes |

The last three need a precise attack that 300 random seeds do not find. The simulation has a fault that shows a quorum to one
member only, because a hidden lock or commit is what the lock rule exists for.

The model check runs the real replica, whose state includes much that is irrelevant: 13,000 local states for two blocks and
two views, so the plain product of three replicas is out of reach. Votes only accumulate, so steps that send no vote need not
be interleaved. A global state holds a *set* of local states per replica, which leaves 12,257 global states and 2 s.
Three blocks take 53 million states and 5 minutes. Two conflicting chains of two were not attempted.
