# The simulator

**Problem.** A week of passes must run in under a minute, on the code that flies, with proofs of real size. A center logs
12 billion entries in that week.

## What runs, and what does not

| Option | Cost | Verdict |
|---|---|---|
| Real entries at 20,000/s | 72 billion leaves: over 5 CPU-hours for hashing alone (computed from 0.26 µs each, not measured) | No |
| Order submissions directly, and run only the finality machine | Planned as the first step, never built | The ledger was ready first, and `reference` took 9 s with it |
| The real ledger and consensus over a log that skips to index `rate x time` at each block | One consensus round per anchor, command or sample | Chosen |

The skipped range is filler whose subtree hashes are precomputed, so every proof has the length that it would have in a
full log. An idle log would anchor at unaligned sizes, which a busy one never does. So the simulator commits one entry
whenever the finality machine's deadline arrives, and delays that machine's own timeout by a second.

A fork is not scripted. Each faulty validator runs twice with one key, and the honest code on both sides does the rest. The
same mechanism with 2 validators is the Twins attack, which must not produce a fork.

A bit flip does nothing to a running node, which never reads its disk. The simulator therefore restarts the satellite after
each flip. That is harsher than a bit flip alone.

## The observer

Both modes feed one observer, which verifies everything from genesis. Two checks needed thought:

- **P2.** Nodes jump over blocks, so two honest nodes rarely hold the same height, and comparing hashes per height misses most
  conflicts. The observer collects the subtree hashes of every head's history frontier, and derives parents. Any two chains
  that differ soon contradict each other in some subtree.
- **P5.** "Some head covered the entry" is unobservable on real processes, whose heads are seen late. Instead the observer
  computes the two-phase floor to the target, with every powered satellite cooperating. An earlier acceptance is a violation in
  either mode. With the gate's finality check removed (`mutants/no-gate.patch`), 35 of 200 random seeds fail.

## Speed

All times are from a shared 32-core machine with a load average of 25 to 300, so they are upper bounds.

| Change | Effect |
|---|---|
| First version, `reference` with a satellite proposer | 9 s |
| The sequencer: about 790 blocks instead of tens | 19 CPU-seconds; the profile is flat, with SHA-256 first at 11% |
| A ledger without a quorum retried every few seconds for hours. Its timer now slows after 100 fruitless timeouts. | 4.6 to 2.5 CPU-seconds per random seed (different seeds) |
| Random runs stop once everything has completed | Not measured by itself |

`large-fleet` took 493 s with a satellite proposer. A profile with the sequencer showed two costs in production code rather
than in the simulator: choosing votes for 23 WAN peers on every poll (34%), and hashing every pending certificate on every scan
for validators (22%).

## What the random seeds found

The first 1,000 seeds had 14 failures, with three causes.

| Seeds | Symptom | Cause | Resolution |
|---|---|---|---|
| 8, such as 86 | One center is never anchored again, and nobody complains | Its only gateway restarted with an empty or old disk. Validators resent their anchors at once, while the gateway's head was too old to use them, and never again. | Fixed in the nodes: the gateway keeps early anchors, and validators resend when it has caught up |
| 5, such as 281 | A software load stays accepted | The only gateway that held the image lost it (two seeds were examined) | No node can recompute an image. Gateways now report missing blobs, and the simulated operator uploads again. |
| 727 | An honest validator of a forked center fails on an out-of-order append | It received a commit of the other branch at a position that fitted its own log | At first the simulator treated that as divergence. The [safety review](safety-review.md) fixed the ledger instead. |

No seed broke a safety promise. After these changes, seeds 0 to 5499 all passed, at about 1.5 CPU-seconds each.

The seeds are weak against rare safety bugs of the root. With every quorum one smaller (`mutants/root-quorum-too-small.patch`),
32 of 200 seeds fail, but only one of them with conflicting root blocks; the others fail on liveness. The root's own model check
and twins test cover those rules.

## Wrong guesses

- 44 of the first 100 seeds failed because the simulated validator never synced its entry log, so a restart left the stored
  root record ahead of the log. The process syncs every 2 s, and the model now does too.
- A test expected the anchored branch of a fork to win while the other was hidden from the root. Both were orphaned:
  gateways show pending certificates to validators, so the hidden side produced evidence before any anchor was in a block.
  The test now cuts that side off in both directions.
- `ten-byzantine` executes 115 of 300 commands, which looked like starvation. The other 185 target Byzantine satellites.

## Evidence before anchors

Without a WAN, evidence could reach the proposer before the forked center's earlier anchors. In one run with 7 satellites
the epoch closed at size 0, which orphaned 17 hours of entries that both branches shared. The rules allow it, but it is
avoidable: anchors below a conflict now precede its evidence.

## Ten thousand seeds

All 10,000 seeds ran at commit `ac14a1c`, in 180 CPU-minutes. None had a violation. One, 7473, refused a command that had
to run: five bit flips hit a satellite that had never had a pass, whose stored state was therefore a few bytes long. It lost
all three copies, rejoined under a new incarnation, and correctly refused a command signed for the old one.

Padding the record would have made the seed pass without making any stored bit safer. Instead the state store now uses the
checksum to find a bit that flipped in two copies and outvoted the third. With that change the seed passes; the other seeds
were not run again.
