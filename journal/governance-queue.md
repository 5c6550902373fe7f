# Governance operations queue, and a revocation never loses

## Problem

An operation applied only at the registry's exact sequence number, and the root takes hours to advance it. A revocation
drafted while another operation was pending got the same number and failed after 3.9 h. The leaked key stayed valid for
8.1 h and cancelled another operator's burn (C7).

Two constraints shaped the fix. Stored blocks are executed again at each start, so old operations must give the same registry
hash. And an old operation that lost its race is still validly signed, so no new rule may revive it.

## Where to keep the new state

The registry's bytes are hashed into genesis, every head and every proof, and other fields follow it in stored records.

| Option | Verdict |
|---|---|
| An optional field at the end | A decoder cannot tell it from the next field of the enclosing record |
| A second registry type | Every user of the registry would match on a version |
| A flag in the top bit of `governance_sequence` | A genesis file may legally set that bit |
| **A marker of four `ff` bytes, then tagged fields, before the old bytes** | The old bytes start with the committee epoch, which cannot reach that value. Default values are omitted, so later fields change no hash either. |

## Ordering

Only the last option was built; the others failed on paper.

| Option | Drawback |
|---|---|
| Draft with the next free number | Two drafters without a WAN still collide, and a revocation waits behind an operation that is never submitted |
| Any number up to the current one, once per hash | Revives old losers, and an older `set-principal` undoes a revocation |
| Refuse an operation whose subject changed since its drafting | The second of two plan updates still fails after hours |
| Last writer wins, by the drafter's clock alone | One draft from a clock in the future blocks its subject |
| **Last writer wins per subject, by (sequence at drafting, clock); a marker action selects the rule** | 41 bytes of registry per operation |

Cases that the first sketch missed:

- The manual's own example puts a revocation and another action in one operation. If the other conflicts, the revocation
  must still apply, so a refused operation keeps its revocations.
- A later draft that only changes a principal's roles carries the leaked key again. So the CLI also revokes the key itself.
- A pending `set-governance-keys` voids the revocation's signatures. Letting the old keys revoke forever would let discarded
  keys remove every operator. See [Replaced keys](#replaced-keys).
- An operation that does not apply could wait in the pools and apply months later. The root now takes it and records it as refused.
- Validators kept 16 pending operations and dropped the last, which would have been the revocation.

## Replaced keys

The first version let replaced keys revoke for 512 blocks. Review showed that this was worse than the fault: only operators can
log an operation, so a discarded quorum that revoked them all would leave the new keys no way to undo it. It could also fill
the 64 pool entries of revocations and readmissions.

| Option | Drawback |
|---|---|
| 512 blocks for revocations (built, then removed) | The above |
| The same, but nodes admit no new operation of the old keys | One faulty proposer admits it, and restarted validators disagree with the others |
| Optional extra signatures by the new keys | Anyone can remove them, and the weaker copy has the same identifier in every pool |
| **The operation names both key sets and needs both thresholds** | The drafter must know of the replacement; otherwise `submit` reports the risk or the loss |

## Refusal on the ground

Validators judge clients by the head's registry minus pending revocations. That judgement decides only votes: a certified
block is applied whatever a validator thinks of its authors, and blocks up to the lock are not judged again, so logs cannot
diverge. A gateway that told only three of seven validators could make them refuse the other four's blocks, so validators
pass a new revocation to each other.

The signatures are checked on the finality thread, moments after the commit. Checking them on the consensus thread would close
that gap, but would let the leaked key stall consensus with forged operations.

Gateways and the HTTP API at first followed only the root head, which left a leaked key hours of reads and uploads. Gateways now
subtract the revocations in their pool. The API fetches them with its poll of each second and before its first answer; asking at
every request would have doubled its queries.

## The size of the records

At 41 bytes per operation the registry exceeded one message after about 25,000 operations: three years of hourly plans. The records
refuse a repetition, and tell a replay the root's order.

| Option | Drawback |
|---|---|
| Drop old records | A replay must search for the order and the refusals of thousands of operations |
| Fold them into one hash | The same search, and now only one order is right |
| **Keep 2,048 records and one byte of each older one; a draft expires after 2,048 other operations** | The limit moves to about 900,000 operations, a century of hourly plans |

## Result

Real processes, 4 satellites and 2 centers, 1,200 times real time, one run: with another operation pending, the leaked key's
cancellation was refused at the other center 132 ms (wall time) after `submit` returned, including the start of the CLI. Both
operations were final after 4 h, and the burn ran.

## Rules that `draft`, `submit` and the nodes apply

The drafters' clocks order only operations that were drafted against the same registry. The registry keeps one byte for each operation before the last 2,048.

An operation's list of open commands has these:

| Change | Listed commands |
|---|---|
| A principal's key, roles or limits, or its revocation | Those that need its signature, including confirmations. Cancellations only for a revocation or a lost role |
| The hazard table | Those that become hazardous, and unapproved ones that become routine and would run |
| A retirement, a lower `max_command_validity_ms`, the recovery rules | Those that become invalid |
| `close-epoch` | Those of the epoch that are not root-final, except cancellations, and routine ones that are already on board |
| Any of these | The successors of a voided command |

A cancellation survives a new key of its signer: nodes count a principal's last 7 replaced keys on cancellations, and on no other order. A replaced key can submit nothing, but
another operator or approver could log a cancellation that it has signed. So for a leaked key, put `revoke-principal` before `set-principal`, which ends that principal's replaced keys too.
A node that has skipped a registry, or lost its disk, learns those keys from the operations that registered them. Validators repeat these operations to gateways, and peers
exchange the newest 128 KiB of them, among the root's last 2,048 operations. The registry's records verify them. In a one-way pass, a node sends those of the signers of its cancellations.

A revoked key can get the receipts of what it had submitted until the revocation is root-final, so that it can log its own revocation.

Replaced keys can do nothing once `set-governance-keys` is in effect, since they may have leaked. The root cannot tell when a
signature was made, so operations that overlap the replacement are protected in three ways:

- Proposers take the replacement after the other operations that they hold.
- `draft set-governance-keys` repeats every pending revocation. `submit` refuses a replacement that omits one, or that could overtake a pending operation:
  without a WAN one at another center, and a later draft while 16 are pending. It reads every active log for that, and refuses while one
  does not answer. If the keys have leaked, `--skip-center N` accepts that an operation there is lost.
- A draft made while the replacement is pending needs the threshold of both the old and the new keys, and is valid under either.

The last relies on the centers that the drafter reaches. If a revocation lacks the new signatures, `submit` logs it and then
fails with a request to draft it again. It refuses any other operation that lacks them.

For the retirement of a center, `draft` and `submit` read the pending operations of a center whose gateway is silent from its log, and those of all centers once a gateway holds 16. Without a WAN, `submit` of a retirement reads every active log, and refuses while that of a remaining center is unreadable: restart its validators, or `close-epoch` it first.
It also refuses new keys for a center whose logs are all closed while another center does not answer, since that one may hold its retirement.
If it counts a logged operation that never takes effect, submit that one again. As a fleet's very first operation, a retirement is applied without a listed result.
