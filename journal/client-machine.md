# One client for processes and for the simulator

The simulator had its own client. It chose validators with the simulator's knowledge, had no subscription, and never
reported an unknown result, so no seed ran the shipped failover, change of epoch or rewind.

| Option | Assessment |
|---|---|
| Hand-written states for every operation | Not built. A read nests a query, a mirror fallback, a head fetch and prefix proofs, and each of their waits would become a state. |
| The client on a paused tokio runtime, behind a transport trait | Not built. It needs a second clock beside the simulator's, and tokio's task order is no contract. |
| **`async fn` operations that wait only for a `ClientMachine` and its `Connection`s** | Chosen. The compiler generates the states. The driver calls `handle_*`, `poll_effects` and `get_deadline`, and has 98 lines. |

There are two deviations from the other machines. Callers start operations on their own threads, so time comes from a
function that the driver supplies. And each connection has its own lock, so that one task need not carry all traffic.
`clippy.toml` bans the system's clock, its generator and hash maps from the crate.

The goal of deleting more lines than were added was missed: 2,107 added and 1,254 deleted. Timers and connection queues
came from tokio before, and the simulator needs a driver, subscribers and a policy for failed submissions where it had one
small client. Two things did shrink: a submitter asks for proofs on its own connection, and a relayed submission uses the
submitter's pipeline, on a pooled connection.

## What the seeds showed

- The old client accepted receipts from a center whose anchored branch no validator holds. The shipped one refuses them,
  since they cannot extend the anchor. Simulated gateways now use another center then.
- In 2 of 1,900 seeds a replaced epoch had no quorum, and a command got `UnknownResult`, as documented. Simulated
  operators now repeat such a command, unless its center forks.
- A third of the seeds have no filler, and a subscriber per center and branch. The mutant that rewinds by only one entry
  fails 2 of the first 120 seeds. A mutant without the comparison of trees at the end of a closed epoch survived 65 seeds,
  7 of them with rewinds; the earlier comparison with the anchor probably masks it.

## Shared keys

A pipelined submission that loses its sequence number to another process is logged after its successors. Each receipt is
still true, and nothing is lost or repeated. Preventing it in general needs a submission that names its predecessor, which
changes the stored format. The one caller that pipelined with a commonly shared key was `orbital submit`, where it could
reorder a capture. It now sends one submission of 4,096 entries at a time instead of 16 of 1,024, which is a quarter of the
entries per round trip (computed).
