# One rule for a faulty leader

## Problem

Followers judged the leader by four heuristics: the age of the oldest work, which a well-filled block reset; the ratio of turnaround to voting time; a
timeout that rose with the voting time; and two schedules for showing submissions to the peers. Each trusted a time that the leader controls.

- A placeholder before each proposal made the vote seem slow. The leader held a center at 481 entries/s and kept its view.
- With one abstainer, it delayed each large block by 600 ms.

## Options

| Option | Verdict |
|---|---|
| Committed weight per time | On paper only. A leader with one client key fills its blocks with its own entries. |
| A fixed limit on the age of work | On paper only. It cannot tell a leader that is 25 ms slow from a network with 8 ms on every link, and both are tests. The mutant `ledger-ignores-round-time` is this option. |
| Compare each leader with its predecessors (Aardvark) | On paper only. Only three leaders in a row include an honest one, so every overload would cost three view changes. |
| A limit from any time that consensus takes | A leader that omits one follower and has one abstainer decides when both phases end. |
| **A limit from probes to a quorum, as in Prime** | The four other honest validators answer without the faulty two. |

[Dissemination](ground-dissemination.md#a-slow-leader) had rejected pings, because a leader can answer them and still delay its blocks. That was the wrong use:
the probe measures the others, and the commit measures the leader. An echo carries the peer's sync and verification time, and counts as arriving that much later. If the
first four echoes counted, two fast answers with a large claim would raise the limit.

Probes start when work is 20 ms old, so a center at its everyday latency sends none. The ledger's named constants fell from 53 to 46.

## Wrong guesses

All figures are virtual time, with validators 1 and 2 faulty and 20,000 entries/s in batches of 20.

| Guess | What happened | Change |
|---|---|---|
| A delay within the limit is harmless | A constant 35 ms shrank the send window of a single origin, whose target is 30 ms. Its backlog grew without bound. | A latency that the round time does not explain opens the window, up to one block: p99 43 ms |
| That window may double per round | A sudden overload at 200 Mbit/s delayed a command by 60 ms; the test allows 50. | It grows by a quarter |
| Peers join a complaint once they get the overdue submissions | They see only the rest of the delay. A leader 25 ms slow with one busy follower stayed, at a limit of six round times and of four. | A complaining validator sends its submissions to all before they are overdue |
| Followers that the leader omits fetch the blocks quickly | Their p99 was 232 ms: a source that had failed once was not asked again until the next retry. Two followers cannot replace a leader. | A failed check asks all sources again: 97 ms, together with the limit of four round times |
| Replacing the leader ends the harm | The censored origin's window had expired to its minimum, and its backlog kept the p99 at 272 ms (1 of 150 random strategies). | An expiry shrinks the window only if the round time shows a queue |

Finally, 200 random combinations of delays, duty cycles, placeholders, padding, abstention, false echoes and loss gave a worst p99 of 145 ms for any client, and
never replaced an honest leader. The worst chosen strategy pauses one origin for 180 of every 500 ms: p99 180 ms. The original placeholder attack ends in view 2, with 20,400 entries/s at a median of 8 ms.

## A limit that had been raised

Commit `d9f15eb` made followers request a missing run after a third of the timeout, and raised a test's limit from 50 to 70 ms for it. They now request
it at the time limit: after 20 ms on a fast network, and later on a congested one. The test is back at 50 ms, and that commit's tests of slow links pass.

## Real processes

Three alternating runs of 4 to 14 s on an idle 32-core AMD EPYC, in the order of the runs. [The measurements](earlier-measurements.md#faulty-leaders) have the attacks.

| Figure | `10e8ad4` | `f3079fc` |
|---|---|---|
| `nominal`, p99 in ms | 7.5, 8.6, 9.5 | 7.9, 8.1, 9.2 |
| `saturation`, thousand entries/s | 2,768, 2,299, 2,099 | 2,449, 2,635, 2,093 |
| `failover`, longest stall in ms | 104, 104, 107 | 100, 99, 103 |
| `nominal` on 2 cores, p99 in ms | 52, 74, 106 | 120, 89, 102 |
| `saturation` on 2 cores, thousand entries/s | 255, 237, 217 | 227, 246, 233 |
| View changes without a fault, 12 runs | 0 | 0 |

On 2 cores the latency is above 20 ms, so probes run all the time. The ranges overlap, but the median p99 is higher; three runs do not settle it.

## Open

- A leader within the limit stays, and so does one that drops a tenth of its messages.
- A client that is connected to a censoring validator leaves it only after about 0.7 s, and can meet two in a row.
- Against such a leader the window guarantees 512 KiB in flight per origin. By estimate, that is too little for 20,000 unbatched entries/s at one origin.
- The gateways' sequencer still judges its leader by the age of its work against the timeout.
