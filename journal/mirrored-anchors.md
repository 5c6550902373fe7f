# Anchors wait for the mirror, and a start asks it

**Problem.** An anchor at a gateway becomes root-final even if its center is destroyed a moment later, and anchors did not wait for
the mirror. [The first design](mirrors.md) had rejected waiting, because it lets one center stop another's burns. Seven validators that
restarted from snapshots also signed a second history, although the mirror held the receipt that proved them old.

## Anchors

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What waits | the share | Sending the certificate: a faulty validator aggregates the shares and sends it itself |
| How the mirror's size is known | the existing `Summary` request, when an anchor is due | An acknowledgement message: a mirror on 10e8ad4 would look dead. A fixed age of 5 s: false in a backlog. |
| How many copies | five, or three if fewer than five grow | Always three: one honest copy cannot confirm the signatures of a revoked key |
| Progress | per validator of the mirror | Growth of the fifth-largest size: two faulty validators that report constant sizes freeze it while all honest ones grow |
| A long backlog | sign the latest cut that is mirrored | Hold the latest cut: validators that retry at different times hold different sizes, and may never agree |
| A hazardous command in a backlog | anchor after 50 s, [not counting a burst](#a-burn-during-a-burst) | Waiting on: a hostile mirror that grows slowly cannot be told from an honest one |
| The clock | mission time, with floors in wall time | Wall time: 50 s are 8 h at speed 600. Mission time alone: 83 ms, less than a healthy mirror's lag. |
| The alert | from the center's own validators | From the mirror's: a hostile one tells the monitor that it is current |

On real processes at speed 1, with the mirror center on 10e8ad4, a healthy mirror showed no wait. After its validators were
killed, an approved burn was anchored between 12 and 21 s after it was due (sampled every 9 s), and the entries from before
still counted as mirrored.

## A burn during a burst

With that rule, a burst that left an honest mirror over 50 s behind let a burn finalize millions of unmirrored entries. Two
requirements seemed to conflict: wait for a mirror that makes progress, and wait at most a minute for a dead or hostile one.

| Option | Assessment |
|---|---|
| Wait while the mirror delivers a minimum rate | A hostile mirror trickles for an hour, sees the burn, and then claims that rate: 72 million entries at 30,000/s are 40 minutes |
| Slow bulk admission to keep the backlog under 50 s | One center could cap another at its everyday load, and receipts would wait for the WAN. It does not bound the backlog of an outage either. |
| **Charge the mirror only for the backlog that it has caused** | chosen |

The center's own log tells when a mirror that copies 1 MB/s would have had the burn. Up to that time, delivered bytes earn
credit against the 50 s. The bound comes from the log and not from the mirror's claims, so at the everyday load it is zero. Credit is not
saved up, and each entry earns it once. The log has no index of bytes, so about 160 samples estimate them. The first estimate used each
span's first time and was 8% short, which cut off a mirror just above the rate 2 s before its end; it is now an upper bound.

On virtual time, after a burst of 20 million entries:

| The mirror | Wait, s | Mirrored when signed |
|---|---|---|
| copies 200,000; 50,000; 29,000 entries/s | 103; 409; 704 (before: 50) | yes (before: no) |
| grows by one entry per second; the same after 100 s at full rate | 50; 150 | no |
| claims the same 10 million entries repeatedly | 51 | no |
| without a burst, starts 6 million behind and claims up to 100,000 entries/s | 50 | no |

The last row is also what an honest mirror does after an outage. The two send the same messages, so no rule can wait for one and
not for the other. The minute applies, since that delay is a dead mirror's.

## Old disks

A validator drops every message of the ledger, in both directions, until its check passes. Passing catch-up messages was rejected:
if fewer than three disks are current, the others have forgotten votes that no quorum can bound.

The rule cannot deadlock a normal restart, because a commit is durable before its checkpoint is signed. Three honest signers of any
certificate therefore pass on their own disks, and the others pass on those three. A heartbeat without an echo means that its sender
has not passed, so no message was added.

The check made the testbed's forks fail under load, once in six runs: a branch that started second saw a certificate of the first, and
all five of its validators refused to sign. Cutting off only the second branch was not enough. In 1 of 24 runs the root finalized the
first one meanwhile, and the second one's client still read `ground-final`. Both are now cut off until each has a receipt. Another run
counted invalid answers. A client had blamed validators for prefix proofs of their own branch, although its request names only a size.

## In the simulator

The simulator had delayed each request by 15 times the idle time at the requester, so a mirror could lag for hours, which anchors would
now have inherited. Holding only unchanged answers was estimated at 1,700 inputs per commit. Instead the job of a mirror that has
caught up is not run until the log changes, and control copies run for 5 s every 2 h. Seeds 0 to 23 took 139 s of CPU time without
mirrors and 185 s with full and control copies (development build, one run each, on a loaded machine).
