# Recovery of a ground replica

## Problem

A restored backup looks like a current disk. A member that trusts it can sign a second block for one height, and with a
stable leader "never vote again in that view" would mean a view change for every restart, a second stall after each failover.

## Options (on paper)

| Option | Why not |
|---|---|
| Trust the disk, and treat only an empty one as lost | An old disk is silent, and each such member would count as faulty for good. |
| Ask peers for the member's own newest votes, and resume after them | A vote still in flight, or sent only to a peer that did not answer, is missed. |
| Sit out the current view | A rolling restart loses the quorum, and a returning member is no help until the next failure. |
| **Bound the forgotten votes, and wait until the bound has passed** | Chosen. |

## The bound

Two voting rules exist only to make it computable.

- A member votes in a view only after a quorum has *durably entered* it. So fresh reports from any quorum show the highest
  view in which it can have voted. With only a certificate of complaints as the condition, the bound would be one view
  higher, and a joint restart would cost two view changes.
- A member votes at most 8 heights above a block that a quorum has durably locked. So the same reports bound the height.

The member votes again when that height is committed, which takes about 10 ms under load, or in a later view. There it
first adopts the locks of a quorum that has left the old views. The locks from its first query would not do: a peer can
lock afterwards, and complete a commit with the member's forgotten vote.

The argument needs an honest member with its memory in every quorum intersection. So a member that really lost data counts
as one of the `f` until it votes again; with 2 Byzantine members of 7 and a third one wiped, no rule can help. What recovery
buys is that losses do not add up over time. With an intact disk the member's own log gives the bound, and it counts as honest.

A barred member complains. One or two change nothing; three cause one view change, without a timeout. That is the whole
handling of a joint restart, and of the very first start: view 0 has no leader, and everyone is barred in it.

## Deadlocks

- **Found by the simulation (seed 2950 at the time).** A lagging member was told to catch up to the highest commit that it
  knew of. Only a member that had since stopped held that commit. The other two had it locked, and needed the lagging
  member's vote to commit it again. Now the target is the commit of the peer that serves it. Test:
  `catch_up_to_commit_that_the_chosen_peer_holds`.
- **On paper.** Commit records are not synced, so after a joint power loss the lock can be more than 8 heights above the
  known commit, where nobody may vote. A vote for the lock itself is exempt from the limit.
- **On paper.** Catch-up does not suspend commits. Otherwise one peer's false claim to have pruned its blocks could park a
  member behind a transfer that nobody can serve.

## Cost

The returning leader causes no second stall: at 100,000 entries/s the longest gap between receipts around its return was 5 to
17 ms in six runs of `failover.toml`, with exactly one view change per fault.
