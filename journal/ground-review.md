# Review of dissemination, the validator's state machine and the client

The review found no violation of safety, and five ways to stall a center or to replace honest leaders.

## Read

`orbital-ledger`; voting, view change, fetch, durability and the pacemaker of `orbital-bft`; the node, epochs, lease, rollback and
`EpochClosed` of `orbital-validator-proto`; the replicator's fetch, planning and chunk checks; and the client's pipeline, failover and
lookups. The client's reads, proofs and commands, the validator's read plans, its I/O driver and the transport were not read.

## Defects

Each has a test in `crates/ground/ledger/tests/ledger/interference.rs`. Times are virtual.

| # | Who | Cause | Before | Repair |
|---|---|---|---|---|
| 1 | a validator with one client's key | Followers relayed submissions that lacked a predecessor. They filled each honest follower's quota at the leader for 10 s. | no commit for an honest client; view change | Send a submission only after its predecessors. |
| 2 | one client | The successors of an invalid submission were refused, but stayed in the queues and the mempool, outside every bound, and were disseminated. | as 1, at one origin, without a view change | Discard them with the refusal. |
| 3 | two validators | They use up the shared quota. A peer whose reserve was full of successors could then deliver nothing. | the submission is dropped | A client's next submission needs only the peer's own quota. |
| 4 | a validator with one client's key | Followers relayed megabytes and took their time in the queue for the leader's delay. | view change within 2.5 s | Relay 128 KiB per client at a time, and measure from then. |
| 5 | two validators | They abstain and withhold a payload from one follower. One request never forced inline proposals. The wait raised the timeout, and the timeout the wait. | mean latency 199 ms; now 11 ms | Propose an origin's submissions inline once a block has lacked its prepare certificate for a quarter of the timeout. |

For 5, a follower could instead request at once after a miss. It does not know the origin, so it would also request every run that is
merely in flight. Forcing by client, as three requests do, would let an origin with many clients stall once for each. Neither was built.

## Open

[One rule on progress](leader-progress.md) later closed the first two.

- **A faulty leader raises its own timeout.** It sends each proposal late to two followers, and a second validator abstains. The voting
  time counts up to a block's transmission time at 100 Mbit/s, and the timeout is six times that. With 240 KB per block, the leader
  stayed through 100 blocks at a delay of 600 ms each, and was replaced at 900 ms. The bound is 1.5 s, where it was 150 ms without
  dissemination. Votes on a congested link look the same. A rule that counts slow blocks fails, because tiny fast blocks cancel them.
  A rule that compares committed weight with elapsed time could work, and was not built.
- A leader that only withholds its own payloads held the latency at 210 ms for 5.6 s before it was replaced.
- During a stall, a faulty follower can request honest origins' runs too. All submissions are then inline for 2 s, at about the
  throughput of `leader_broadcast` or less. This was not measured.

## Suspected, and not confirmed

| Suspicion | Result |
|---|---|
| One client sends another version of each submission to each validator | tested: no view change |
| Hashing a block before its signatures and limits are checked panics | read: empty and oversized submissions are handled |
| The window's weight underflows after an expiry | read: no release shares the expiry's instant |
| A vote or share precedes the payload's sync | read: consensus sees only whole blocks |
| A lease misses a receipt | read: three honest signers and three honest confirmers intersect among five |
| `EpochClosed` for entries that can still be final | read: the tree and the closing entry are read before the lookup |

## Changed tests

- The two catch-up tests that left the ledger have counterparts in `crates/ground/transfer/tests/transfer/trust.rs`.
- The overload test now requires a retry to succeed, where it ignored the result. The random schedule also covers disseminated sizes.
- Simulated operators repeated any command with an unknown result in a center without a fork. That would hide a client that fails to
  resolve a submission across a planned change. They now repeat it only if the old epoch has no quorum, as in seeds 645 and 1060.
