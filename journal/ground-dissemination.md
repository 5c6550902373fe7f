# Dissemination, congestion control and slow leaders

## Problem

Loopback hid three limits. On seven machines at 200 Mbit/s the leader sent every byte six times: 51,000 entries/s, four view changes in
8 s, and 5.6 s for a command. A leader with 50 ms of delay was never replaced. On one machine the consensus thread hashed every leaf.

"Seven machines" are 4-core virtual machines on a tunneled network, whose tunnel takes about 0.7 cores under load and whose speed varies between
allocations. "One machine" is an idle 32-core AMD EPYC. Commit `64ff5fc` has each variant behind the `ORBITAL_X_` variable named below.

## Roofline (estimates)

An entry takes 35.4 bytes on the wire and 38 on disk.

| Resource | Leader broadcast | Dissemination | Measured |
|---|---|---|---|
| 200 Mbit/s, sending only | 118,000/s | 824,000/s | 674,000/s, emulated |
| 200 Mbit/s each way: a validator receives every entry once | 118,000/s | 706,000/s | 505,000/s |
| 1,000 Mbit/s each way | 590,000/s | 3,500,000/s | 1,490,000/s, with a third of the cores idle: the 30 ms target is the limit |
| One disk of 1.3 to 1.9 GB/s, 14 writes per entry | 2.4 to 3.6 million/s | the same | 2,570,000/s |
| `unbatched` on 3.3 cores: 19 µs of verification and 8 µs on the consensus thread | 120,000/s | the same | 66,000/s |

## Design

| Option | Verdict |
|---|---|
| Availability certificates, and blocks of digests (Narwhal, Autobahn) | On paper only. A quorum signs and syncs each batch before it is ordered: a third sync, a second store, and a new block format. It lets a validator vote without the payload, which is of no use where a receipt needs five appended logs. |
| Erasure coding by the leader | On paper only. It adds a message to every block, and the leader still receives and encodes everything. |
| **Origins broadcast, and only the proposal message is compact** | A follower restores the block before consensus sees it. No voting rule, stored format or recovery path changes. |

An origin may withhold. A follower therefore expects nothing of the leader for a submission that it has not itself sent there, and the
leader supplies what a follower lacks.

A second connection for votes was not built. Both connections share the link's queue, and the cores and disks behind it. Keeping every
queue short solves all three, and needs no new message: the commit is the acknowledgement. So each origin has a paced window that holds
its commit latency at a target.

Leader broadcast stayed behind the switch `leader_broadcast` up to commit `10e8ad4`. It won no measurement, so it was then removed.

## What each change gains by itself

Seven machines at 200 Mbit/s, closed loop, single runs of 5 to 8 s unless there is a range. Rows marked * used the first controller, with a
target of 20 ms, on another allocation.

| Variant | Thousand entries/s | Command p50; p99, ms | View changes |
|---|---|---|---|
| Before | 51 | 4,043; 5,562 | 4 |
| * Window without dissemination (`LEADER`) | 100 | 118; 961 | 3 |
| * Dissemination without the window (`NOWINDOW`) | 484 | 177; 897 | 0 |
| * Both | 414 | 85; 151 | 0 |
| **Final** | 483 to 542 | 35 to 44; 43 to 58 | 0 |
| Without the fair share and the leader's lower target (`FAIR=0`, `YIELD=1`) | 402 | 48; 63 | 0 |
| Without priority for commands (`NOURGENT`) | 552 | 94; 127 | 0 |

Under a tenfold overload, a fixed queue of 8 MiB (`STATIC`) gave admitted entries a p99 of 3.9 s, still rising, against 0.85 and 0.88 s for
150 ms of the measured rate. The client had the same fault: it accepted for 250 ms at ten times the rate at which its queue drained. It now
predicts the wait. That change was not measured alone.

One machine, thousand entries/s, three alternating runs of 4 or 5 s:

| Variant | `saturation` | Memory, MiB | `unbatched` |
|---|---|---|---|
| Before | 1,510, 1,332, 1,473 | 214 to 226 | 116, 101, 113 |
| Dissemination alone (`NOPREPARE`) | 1,865, 1,735, 1,773 | 218 to 233 | |
| Hashing and encoding in the job pool alone (`LEADER`) | 2,013, 2,046, 1,874 | 214 to 231 | |
| **Both** | 2,788, 2,376, 2,767 | 405 to 427 | 110, 107, 111 |
| Both, without the window | 2,575, 2,711, 2,382 | 415 to 459 | |

Memory rose, presumably because validators now lag at the disk's limit and hold the submissions of six peers. With a shared bound on those,
later runs took 318 to 361 MiB.

On seven machines `unbatched` had one verification thread. Three give 65,000 and 66,000 entries/s, against 47,000 with one (`THREADS=1`)
and 47,000 before. An earlier 54,000 was the limit of the generator's two threads. The target of 120,000 is at the roofline, so it needs
cheaper signatures, or validators that do not all verify each one.

## Wrong guesses

- **Each validator can find its own base latency.** One that had shrunk to the minimum took the others' queue for its base, raised its target,
  and displaced them in turn: 22 ms became 100 ms within 8 s. Blocks show everyone the total, so a window now stays above 0.8 of the mean.
- **The leader is like any origin.** Its submissions need one message less, so its window grew to 1.6 times the others', and proposals queued behind it.
- **A queue of 256 KiB is enough on a slow machine.** It refused a client with four submissions of 60 kB. The least bound is 1 MiB.
- **Timeouts from measured progress prevent the view changes.** The window does, with an allowance for a submission's size: at 100 and 200 Mbit/s in
  virtual time, the view stays with or without them. At 67 and 25 Mbit/s they raise the commits of 10 s from 302 to 361, and from 345 to 457.
- **A window makes retransmissions harmless.** At those two rates nothing committed at all, until the window's timeout, the repetition of overdue
  submissions and the followers' requests backed off.

## A slow leader

Pings would miss a leader that answers them and delays its proposals. Followers instead time the leader on their own submissions, as in Prime, and
compare that with the vote on the same block, which needs no message of the leader. One follower with clients is enough, because it shows a few
submissions to the others. The tolerance grows with the timeout, so a center in which every leader seems slow settles.

Replacing the leader was half of it: its own clients kept the p99 at 108 ms, until they too left a slow validator.

On seven machines, single runs with a p99 of about 30 ms otherwise: a disk of 200 operations/s on validator 1, the first leader, raised the p99 of one
second to 71 ms, and needed no view change. A loss of 5% raised the p99 to 95 ms, and caused none either, since it delays only a minority of the blocks. That case is
open. With a delay of 50 ms from the start the p99 was 30 ms; the leader had presumably changed before the load began.
