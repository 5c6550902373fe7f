# One state machine for the validator

## Problem

The read lease, the rollback of a losing branch, `EpochClosed` and the change of epochs were decided in the threads of the
process. The simulator had its own driver around `Ledger` and `Finality`, without any of them. So no random seed had run the
code in which the checks on real processes found their faults.

The two had also diverged. A validator sends its anchors again to a gateway that has caught up after a lost disk. That
fix sat in a method that only the simulator called, behind a filter that dropped the very heads that trigger it. It ran in one
unit test and nowhere else.

## Design

`ValidatorNode` holds everything, and its driver owns the sockets, the files and the threads. The difficulty is that BLS
operations and reads of the log take milliseconds, and a vote must not wait for them.

| Option | Verdict |
|---|---|
| One machine that does all work in its calls | Not built: a root head or an anchor would stop consensus for milliseconds. |
| Separate machines, joined by the driver | The old design. The decisions between the machines are the untested ones. |
| One job for each signature check and each read | Not built: `Finality` and `Replicator` read the log in the middle of most steps. |
| **A slow part moves into its job, and returns with the result** | Chosen. Root verification, finality and transfer are such *stages*. Their inputs queue meanwhile. |

Reads do not pass through the node. It publishes an immutable `NodeView`, and each `ClientRead` is a small machine over the
newest view, so a flood of reads cannot delay a vote.

## One transfer

The ledger had its own chunk messages, retries and choice of sources. It now only names a checkpoint that three peers have signed,
and the `Replicator` fetches toward it. The clients' signatures are no longer checked on the consensus thread, and chunks no longer
share a connection with votes. Each entry is hashed twice, once to verify and once to append, on different threads.

The first version read, verified and appended each chunk in turn, and on a busy machine caught up at 235,000 and 274,000 entries/s against
361,000 to 602,000 before. A link now requests the next chunk as soon as it has decoded one. That gave 577,000 to 713,000 against about 830,000, and
89,000 to 251,000 while the machine was overloaded. Verifying a chunk during the append of its predecessor was added next; that machine did not resolve its gain.
With both, an idle machine gave 1,130,000, 1,085,000 and 1,132,000 entries/s, where an earlier series of the old transfer had 1,141,000.

## Making it fast enough to simulate

A seed lasts five days. Heartbeats every 100 ms and polls every 250 ms would be hundreds of millions of events.

- **Heartbeats on demand.** Without a heartbeat interval, a read that lacks the lease asks the peers for an echo.
- **Slow answers to idle polls.** A source answers later the longer the log has been unchanged, and at once when it changes.
  Delaying the node's timer instead was rejected on paper: a mirror's polls would have delayed view changes too.
- **Filler.** A simulated log skips indexes, and an anchor may end among them. `LogView::append_skipped_leaves` lets the real
  verification of a chunk cross such a gap.

Eight seeds took 16 s of CPU time before and 25 s after, in a debug build on a busy machine. The later ones have more faults.

## Mutants

| Mutant | Caught by | Seeds that fail |
|---|---|---|
| `lease-never-expires` | a validator that lacks a submission denies it 500 ms after its receipt | 23 of the first 24 |
| `rollback-keeps-losing-branch` | an honest validator ends without the anchored branch | 3 of the first 8 with a fork |
| `epoch-closed-before-anchor-is-fetched` | a final submission, repeated, gets `EpochClosed` | 8 of those 8 |
| `epoch-closed-without-closing-entry` | the same | 8 of the first 8 with a planned change of validators |

**A wrong guess** was that forks in the seeds would exercise the rollback by themselves. The rollback mutant survived the first 24
seeds, none of which had a `center-fork`. Both branches of a fork also reached every gateway, so evidence could precede any anchor. Two
thirds of the forks now hide one branch.

## Speed

Alternating runs on an idle 32-core machine. Medians, and the range.

| Commit | `nominal` p50, ms | p99, ms | Cores | `saturation`, thousand entries/s |
|---|---|---|---|---|
| Before, `0319ac5`: four runs on a busy host | 5.5 (5.0 to 6.5) | 9.5 (9.1 to 10.7) | 0.73 | 1,239 (1,180 to 1,289) |
| First version, `625f9ff` | 6.0 (5.7 to 6.8) | **12.5** (10.9 to 12.9) | 0.71 | 1,254 (1,246 to 1,372) |
| Before: six runs on a quiet host | 5.1 (5.0 to 5.5) | 8.3 (7.9 to 8.8) | 0.73 | |
| Second version, `49cf775` | 5.1 (4.9 to 5.3) | 8.0 (7.5 to 8.8) | 0.74 | |

The first version read every new control entry back from the log, which decodes and hashes its whole page. The second passes up to
128 of them in memory. That is the suspected cause of the tail; it was not measured alone, and the hosts differed.

## What remains

- `Ledger` and the BFT `Replica` still return their effects one at a time. The node uses that to start a sync, or a
  verification, before the ledger's remaining work.
- The process drives the `ControlFollower` of a control copy by itself, so the simulator does not run it.
- The ledger and the transfer keep their own test networks, whose tests rewrite single messages.
