# The sequencer

## Problem

The root is fastest with a proposer on the ground, but replacing a root proposer takes hours. The gateways should act as one
proposer that survives the loss of a center.

## Decisions

**Sign after the commit.** Using the BLS signature as the commit vote would save one WAN delay, 60 ms in a wait of 5 hours. But
a member may commit-vote for different blocks in different views, and two aggregates for one height would be equivocation.

**One proposal at a time.** The root asks for a block at most every 20 s, and a block takes 240 ms. Each is built on the
released tip, so the root replica needs no speculative state.

**The certificate is the whole state.** All that the sequencer must remember is the epoch, term and height of its last block. They
are packed into the core's 64-bit position, so a gateway that was down for days takes one commit certificate and is current.
The alternative was a state transfer of its own. The price is a limit of 65,535 committee epochs and terms.

**A committed block must be released before the next proposal.** If it never collects its signatures, no later block can extend it. So a gateway votes
for nothing new while it is collecting; it stores the last proposal with the core's state; and it also signs a proposal that
more than `f` others have signed, so that a gateway that missed the block can complete the quorum.

**The tip chooses the members.** A block's parent names the keys that must sign it. A change of gateways starts a new instance of
the core at exactly that block. With the final head as the switch, gateways would disagree for as long as they disagree on the head.

**A failed check is retried** for two timeouts. A follower's root replica learns the parent or the view by gossip, and may be a
moment behind the leader's.

**Censorship is judged per block.** The core's rule, the age of pending work, does not fit, because the root itself delays blocks
for up to hours when its window fills. A leader is suspect if an old item is still pending just after its block.

That rule alone never replaced a leader that kept committing, since every commit restarts the core's wait. Keeping the time
of the first omission replaced it after 6 minutes at the longest timeout. Refusing it any further vote takes less than 3,
and was chosen.

**An attested height needs a certificate.** No signature covers the height in a share. Two gateways, one more than `f`, could
attest a proposal at height `u64::MAX`. The others signed and stored it and never signed again, even after a restart. The
height must now equal that of the core's commit certificate, and a stored proposal above it is discarded.

**The backoff is limited in mission time.** The limit was 16 base timeouts, which is 40 minutes at speed 600. The first 35
hours of `short` with a `delay` center had a p99 ratio of 1.67 on real processes, where the simulator gave 1.01. With a limit
of 32 s, and at least two base timeouts, it was 1.03. Each figure is one run, on a machine that other work overloaded, the
first more heavily.

## What it gains

Simulated on `reference`, with and without `--set has_sequencer=false`. Without it the best-connected gateway proposes alone.

| Case | With: wait p50, root view changes | Without |
|---|---|---|
| No fault | 4.96 h, 0 | 4.96 h, 0 |
| The single proposer's center down for two days | 5.77 h, 0 | 5.83 h, 1 |
| Any of the other five centers down | equal within 0.01 h, 0 | 0 |

So the gain in the headline figure is small: the speed comes from proposing on the ground, not from the sequencer. What it
adds is that no single gateway, dead or hacked, causes a root view change. The p99 wait is the same in every case; during an
outage it belongs to the commands of the center that is down.

## Limits

If more than `f` gateways lose their disks at once, or a root view change abandons a block that changed the gateways, the
sequencer can stall or sign twice. The satellites then replace it, as they would any faulty proposer.
