# Slow validators, and one submission through each interface

## Leaving a slow validator

A client stayed with its validator while that one answered at all, so one slow follower set the p99 of its center.

| Option | Assessment |
|---|---|
| Use the fastest validator | Not built. All clients would choose the leader, and throughput needs them spread. |
| Send a second copy elsewhere after a delay | Not built. It adds load when the whole center is slow. |
| **Leave a validator that is slower than the median of its peers** | Chosen. Without peers in the session, the comparison is with its own past, and a second validator is tried once. |

`slow-follower.toml` for 12 s with the delay from 4 s to 10 s, on one 8-core machine, alternating; p99 in ms:

| Variant | Whole run | Seconds after the first of the fault |
|---|---|---|
| No moves | 114, 118 | 62 to 121 |
| Moves alone | 25 | 21 to 28 |
| Moves, and reads ask slow validators last | 38, 23, 23 | 10 to 43 |

`nominal.toml` for 10 s on seven 4-core machines, with one follower impaired from the start; p99 in ms:

| Variant | Healthy | +50 ms | 5% loss | 200 disk operations/s |
|---|---|---|---|---|
| No moves | 22 | 39, 63 | 32, 133 | 120 |
| Close, then dial the next | 24, 24 | 25, 29, 35 | 49, 54 | 35, 41 |
| **Dial, then close** (20 minutes later) | 32 | not run | 36, 28 | 31 |

The first version missed the goal under loss, presumably because submissions waited for dials that lost a packet. The slow
validator now stays in use until the next one has accepted. The last row's healthy run had no run without moves beside it, so
its increase may be the machines' or the change's. Asking slow validators last showed no gain for reads under a
delay from the start (p99 53 ms either way), probably because no submitter completes a dial there and so none measures it.

## One submission

`tools/benchmark_submissions.py`, 301 satellites, 8 cores, medians of three runs. A receipt took 3.6 to 5.0 ms.

| Change | Without | With |
|---|---|---|
| The server keeps its connections to validators | not measured | HTTP: 5.7 to 7.3 ms |
| Python assumes the next sequence number for 2 s | 16.6 to 17.3 ms | 7.4 to 9.7 ms |
| A read goes to the validator that gave the last receipt | Python: 18.0 to 19.3 ms | 7.4 to 9.7 ms |
| The keys in genesis are verified on all cores | 2 s, on another machine | 116 to 154 ms |
| A profile verifies them once | 116 to 154 ms | 49 to 73 ms |

The third row was a regression that moves caused, and first looked like a cost of `httpx`: after its first move the server
read each new entry from a validator that did not have the receipt yet.

An assumed sequence number is wrong whenever another process has used the key. With deterministic signatures, equal entries
of the two would then have become one. So Python's signatures are now unique, and the API returns the logged one.
