# A receipt is not the end

## Problem

The mission gate deleted a digest on its receipt. With its center forked, 1,030 of 9,457 forwarded digests were in no log. With the center
destroyed, 16 were lost and 3,420 orphaned. Its queue lived in memory, so it was capped at 52 s of full load, and it knew one center. A search for
an orphaned digest answered "none, complete".

## Knowing that an entry is root-final

A day without the root is 1.7 billion digests under some ten million receipts. Neither fits in memory.

| Option | Assessment |
|---|---|
| Release everything below the anchor's size | wrong: after a rollback the anchor is on another branch |
| Prove the newest submission, and trust consecutive sequence numbers for the rest | wrong if the key is shared or a quorum is hacked |
| Read the anchored log back and compare | right, but a gate with one packet per second would read its center's whole load |
| One record and one proof per receipt, on disk | right, but millions of proofs fall due when the root returns |
| **Prove that 32 receipts are prefixes of the newest, keep that one, and repeat per level** | chosen |

The proofs run in the background at about one per receipt. A span ends at 8 million entries, so a day leaves a few hundred to a few thousand spans of 80 bytes.
If the epoch closes or forks inside a span, only that span is read back, so that no root-final digest is logged twice.
Anything unproven in a closed epoch is logged again. That rule does not ask why, so it also covers a tail that the root leaves undecided, and an anchor whose data is lost.
The first version waited for the root to close the epoch. That fails if governance replaces dead validators without `close-epoch`: the epoch stays active for good, and 435 digests
stayed ground-final. An epoch now also counts as ended if its successor answers and it has no closing entry.
Logging again as soon as a center is down was rejected: each reboot would duplicate a root gap of digests.

## Disk

| Option | Disk per day | Assessment |
|---|---|---|
| Keep the write-ahead log | about 1 TB, since each commit takes two pages; opening reads it all into memory | no |
| Append and sync segment files directly | 121 GB | each sync also journals the file's size; not measured |
| **The log, then segments in the background, twice** | 121 GB, computed; 400,000 digests took 26.5 MiB | chosen |
| One copy of each segment | 60 GB | one flipped bit would lose 1,024 digests |

A full outbox first deletes digests that have a receipt. Refusing new ones instead would have made a small disk lose more than before.

## Latency

`tools/benchmark_mission_gate.py`, four alternating runs of 20 s each on an idle 32-core machine; median (range) in ms.

| | 10e8ad4 | Outbox |
|---|---|---|
| Forwarded, p50 | 1.57 (1.51 to 1.60) | 1.12 (1.11 to 1.12) |
| Forwarded, p99 | 5.7 (5.3 to 6.2) | 6.0 (5.5 to 6.3) |
| Digest logged, p50 | 21.3 (20.4 to 21.6) | 18.7 (17.9 to 19.1) |
| Digest logged, p99 | 33.4 (32.8 to 34.3) | 30.5 (30.4 to 31.6) |
| Telecommand, p50 | 8.5 (8.3 to 8.6) | 8.0 (7.8 to 8.4) |
| Telecommand, p99 of 200 | 16.6 (14.7 to 19.9) | 17.9 (16.8 to 20.0) |
| CPU of the whole machine, s | 121 | 128 |
| Peak memory of the gate, MiB | 21 to 22 | 26 to 28 |

The medians fell, probably because one thread now writes both copies without a trip through the runtime; that was not measured alone. Two p99
medians rose by 6% and 8%, inside the old range. The first version synced each telecommand a second time to record its center; it now does so only after a change.

Three runs of 50 s each, at a later commit, gave these medians for p50 and p99: forwarded 1.45 to 1.12 and 6.7 to 7.1; digest logged 19.3 to 17.8 and 33.0 to 30.5;
telecommand 7.9 to 8.2 and 18.7 to 19.4. The 6% in the p99 of forwarding thus recurred, and misses the goal of 5%. The suspect is the two syncs of each flush to a segment.
Peak memory was 28 MiB with a million retained digests.

That suspicion was wrong. Four alternating runs of 15 s for each change alone, and then six of 35 s; medians of p50 and p99 in ms:

| | Forwarded | Digest logged | Telecommand |
|---|---|---|---|
| 10e8ad4 | 1.47; 5.13 | 19.2; 31.2 | 7.6; 14.1 |
| A thread reads the socket | 1.15; 5.31 | 13.4; 26.7 | 7.6; 19.0 |
| That, and a quarter of the flushes | 1.24; 5.23 | 19.6; 31.1 | 8.0; 16.7 |
| That, and no wait for the second copy's sync | 0.98; 4.74 | 18.4; 29.7 | 7.8; 14.5 |
| 10e8ad4, six runs | 1.53; 6.66 | 20.1; 33.0 | 8.1; 15.8 |
| **The thread, and both copies in one write and one sync** | 0.84; 5.71 | 17.5; 28.7 | 7.5; 15.0 |

Not waiting for the second copy would let a crash and one flipped bit lose a forwarded digest. The price of one write is that a power loss can
tear its first copy only, which reads as damage. The CPU time of the whole machine, validators and follower included, was 16% above 10e8ad4's.

A port held 4,096 packets for up to 250 ms, so a stalled disk capped it at 16,000 packets/s and the kernel dropped the rest. It now holds 8,192.

## Losses before the digest

Two failover runs at 20,000 packets/s forwarded only 97% and 85% of the datagrams, and the gate reported nothing. The fork test paused
the gate's process, and the socket held half a second. With Linux's default `rmem_max` it holds 25 ms.

| Loss | Chosen | Rejected |
|---|---|---|
| The kernel drops datagrams | One thread that only reads, 64 MiB behind each port, and a socket buffer of 32 MiB | Reading in the gate's task, which also prints, signs and waits for the outbox's lock. A thread per port, which the latency figures above had: at a load average over 100 the crash test lost two commands that were sent before telemetry that the gate had passed on |
| Nobody counts those drops | The socket's row in `/proc/net/udp`, every second and at the stop | `SO_RXQ_OVFL` reports a drop only with the next datagram, so the end of a pass stays silent. `SO_MEMINFO` needs `unsafe`. |
| SIGTERM discards unread input | The socket connects to itself, so the kernel refuses new datagrams and keeps the buffered ones. TCP is read until it pauses. | Reading until the buffer is empty never ends under load |
| A consumer is cut off after 4,096 packets, and packets without one vanish | 64 MiB per consumer, and a count | Storing packets for an absent consumer: it would show old telemetry as current |
| A TCP replay at 1.3 million packets/s filled the outbox's memory, and 504,516 of 5.5 million packets got no digest | The sender waits for the flush, for 10 s at most | Waiting without a limit: a full disk would stop telemetry |
| 4,096 digests per round trip | Eight submissions in flight, as one stream. The division depends only on the entries, so a restart finds each again, and the disk format is unchanged. | A sliding window: a telecommand needs a moment with nothing in flight |

## Other centers

The submitter leaves a center only for one that answers a quorum read, so an outage of the gate's own network repeats nothing. The submissions in flight may
be logged at both. A hazardous command gets one attempt, after a fresh probe: without it, the first burn after a silent outage would always fail.

## Entries of clients that are gone

| Option | Assessment |
|---|---|
| The new validators anchor the old epoch's tail | satellites in flight accept only the old validators' signatures |
| Replay the signed submissions | each signature covers its epoch |
| **The operator who closes the epoch logs copies, after an entry that names their origin** | chosen |

The price is that a live gate's orphaned digests are copied by both, since neither knows of the other. After a fork the step is manual, because a hacked
quorum can invent entries. Control entries are refused by the outbox itself, so no caller can revive a command.

## Branches

Validators served a losing branch only to a client that knew a leaf's hash. They now list their receipts and serve ranges of any tree; the client finds each fork index
by bisection, and the server keeps one index per branch. Nothing proves where an epoch without a closing entry ended, so a search over one is never complete.
That would have made every later Python search of the center raise an error, hence the second flag, `is_current`.

The fork test first hung: the gate showed its receipt to the restored validators, which then rightly refused to sign. The test now cuts the gate off from the validators until the second branch exists.
