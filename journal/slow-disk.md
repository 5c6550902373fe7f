# A slow disk at full load

**Problem.** With six centers at 20,000 entries/s on one disk, 9ba1fb51 needed 10.1 h for a burn's proof with witness votes, and 8.4 h in two phases (p99, one run each). The target is a ratio of at most 1.

**Method.** The two-day scenario of 31 satellites, cut to the 73 burns of its first 6 hours, in cluster mode at speed 600 with the workload `six-centers`. One idle machine with 32 cores and ext4 without a journal, on a shared host.
At that speed, 100 ms of wall time are a mission minute, so these figures rank designs and are no real fleet's waits. A preloaded library timed every sync, rename and write by thread and file, and could add 10 ms to each sync.

## Result

Alternating runs on three unused seeds, in run order. The result is "Keep full copies until every archive has its shard, and find truncated objects", before its rebase.

| | Witness votes, p99 h | Two phases | Ratio | Disk reads, MB/s | Receipts with witness votes, p99 ms | In two phases |
|---|---|---|---|---|---|---|
| 9ba1fb51 | **9.84**, 5.30, 4.86 | 7.53, 6.48, 6.53 | **1.31**, 0.82, 0.74 | 306 to 314 | 571, 555, 461 | 242, 146, 147 |
| The result | 4.95, 4.54, 4.87 | 6.52, 6.36, 6.30 | 0.76, 0.71, 0.77 | 117 to 119 | 1,081, 326, 515 | 294, 237, 227 |

The target holds in each run. 9ba1fb51 missed it only in the run in which the host was busiest: a write took 2.3 ms instead of 1.3, and the host took 5% of the CPU time. No run of the result met such a host, so this table alone
does not show that it would hold there. The runs with delayed syncs below are the evidence for that.

Several runs of both builds report up to four burns that expired although a pass could have delivered them. I take those for passes that were missed at this speed, since the burns expire at the early end of the cut scenario. I did not trace one.

## Where the time went

No timer was found. The scrubbers of 42 validators read 190 MB/s, and [now share the rate of seven](bug-unsafe-storage-defaults.md). With that alone, one pair of runs over 7 hours of burns gave 5.02 against 6.52 h, and 4.59 h with the files in memory.

What remains is a chain of small updates. Each update of a state store was four syncs in a row, and a burn waits for those of the mirror, the endorsers, the sequencer and the votes:

| Waits for the disk, with the scrubbers' fix only | Share of its time | With 10 ms per sync |
|---|---|---|
| A gateway's only thread: sequencer, votes and outbox | 21 to 29% | 43% |
| A mirror's answer before an anchor: streams, manifest and root head, summed over its threads | over 23% | over 57% |
| An endorser's record | 8 to 11% | 16% |

## Each change by itself

One run each, with p50; p99 in hours.

| | This disk | 10 ms per sync | The same in two phases | Kept |
|---|---|---|---|---|
| The scrubbers' fix only | 3.63; 4.29 | 5.60; 7.13 | 7.99; 9.39 | |
| The three copies of a state store are synced concurrently | 3.56; 4.32 | 4.72; 6.23 | | yes |
| Also the streams of an entry log: the result | see above | 4.87; 6.27 | 6.26; 6.71 | yes, without a measured gain of its own |
| Copies are overwritten in place, without renames | 5.06, and 8 of 73 had no proof at the end | | | no |

Every sync still precedes the same vote or answer. An update of a state store waits for two syncs instead of four. On the slow disk the ratio is 0.93; it rose from 0.76 because two phases gained more.

**Wrong guess.** The renames cause 2,000 discards per second, so overwriting in place looked cheaper. It removed them, and the gateways waited twice as long. It was a measurement only, since it is not atomic for a first write or a concurrent reader.

**Cost.** An update starts up to five short threads. Receipts got slower at p99: 227 to 294 ms in two phases against 146 to 242, and with delayed syncs 2.6 s against 0.4 s, in single runs on a busy host. Probably the write-ahead log queues behind more syncs at once; I did not isolate it.
The simulated disk syncs in order, so only `concurrent_syncs` tests the failure of an overlapped sync.

**What stands in the way.** The simulator's p99 for this scenario is 3.7 h. Most of the distance to it remains with the files in memory, and is [wall time multiplied by the speed](real-process-runs.md#every-minute-of-the-excess).
Witness votes still double the receipts' p99 at this speed, with or without the change.
