# The client's share of latency, throughput and stalls

## Cost per submission

One core of a 32-core AMD EPYC machine, median of 2,000 calls, with a load average of 70 (minimum in brackets).

| Step | 1 entry | 32 entries | 256 entries |
|---|---|---|---|
| Hash and sign | 23 (18) µs | 28 (19) µs | 29 (28) µs |
| Recompute the leaves and check the range proof, tree of 1.2 million | 3.0 (2.9) µs | 9.5 (8.2) µs | 43 (41) µs |
| Verify a receipt, once per block and process | 81 (75) µs | | |

That is about 0.12 ms of a nominal p50 of 3.9 ms. At 100,000 unbatched entries/s it adds up to 2.6 cores, nearly all of
it signing; a profile showed 60% of the generator's time in curve arithmetic for signatures. aws-lc-rs signs in 7.5 µs
(a reference figure, not measured here). It was not adopted: it would save 15 µs of latency, and the client is not the
limit. Without the shared cache of receipts each of 200 connections would pay 81 µs per block (computed, not measured).

## Pacing

A sleep of 300 µs took 1,119 µs with a tokio timer and 398 µs on a thread (medians). Latency runs from the scheduled send
time, so tokio's millisecond timers would have added about a quarter of the 3 ms target. Threads pace the load, and set
their timer slack to the minimum; the gain of that setting was not measured separately.

A plain Poisson process over 30 s offers the nominal rate only within about 1% (computed), which blurs "the rate was
held". Even spacing is exact but kinder than real traffic. Each 100 ms now holds its exact share at uniformly random times.

## Which validator

Connecting to the leader saves a hop, but puts all TLS and proof work on it, and makes every client fail over at the
moment of a view change. Each client instead has a home validator that forwards. Only a seventh of the clients notice a
leader's failure, and the center's stall does not depend on client timeouts at all. Only this design was built.
`failover.toml` on an idle machine, 3 runs: stalls of 20 to 27 ms (kill), 114 to 116 ms (pause) and 116 to 129 ms
(isolate), with 96 to 109 client failovers for 200 clients and three faults; p99.9 was 203 to 208 ms.

A fixed timeout cannot work: receipts take 4 ms at nominal load and 160 ms at saturation, and a needless failover resends
a whole window to a center that is already saturated. The timeout follows the observed latency, and after one timeout a
status request tells a dead validator from a slow center. One gap remained: before the first receipt there is no
estimate, and a closed loop that starts at saturation caused 94 failovers among 200 clients (one run, load average 66).
The first receipt now gets 1 s. The estimate is capped, because a validator could otherwise stretch it without limit.

One `failover.toml` run had stalls of 4.3 s and 2.6 s. The first guess was the client's backoff. The timeline showed that
the first stall began before its fault, while the machine's disk was full; the next run had 37, 153 and 96 ms.

## Overload

Offered twice the closed-loop capacity, 12 s, 3 runs on an idle machine:

| | Throughput over capacity | p50 | Peak validator memory |
|---|---|---|---|
| 256 entries per signature | 0.92 to 1.02 | 2.2 to 2.6 s | 372 MiB |
| 1 entry per signature | 0.90 to 1.03 | 2.0 to 2.2 s | 170 MiB |

Latency under overload is that of the queues: the validators' and the client's. The client refuses new submissions once
validators have refused some and its oldest has waited 250 ms; during an outage it keeps queueing. The gain of that rule
was not measured by itself, and p99 still reaches 5 to 10 s.

With 92% of the load from one client and 256 entries per signature, the other clients lost nothing and had a p99 of 35 to
37 ms, against 158 to 181 ms for the busy one.

**A check that passed for the wrong reason.** Unbatched, the same test gave 26,000 entries/s and a p99 of 10 to 12 s for
*every* client, and passed, because it only asked that the others be no slower than the busy one. The validators were
not the limit. The submitter signed under its lock, so one key was limited to one core, and all pacing threads queued on
that lock. The sequence number is now assigned under the lock and the signature made outside it, and the check requires
that the busy client is really refused and that the others stay within twice the closed loop's p99.

After the change there was one run, with a load average of about 200 and so a capacity of only 13,400 entries/s: the
other clients lost nothing and had a p99 of 187 ms, against 826 ms overall, and 215,745 entries of the busy client were
refused. The run at full capacity on an idle machine has not been repeated.

## The resulting bounds

| Bound or timeout | Value |
|---|---|
| Submission | 4,096 entries, 256 KiB |
| Submissions without a result, per submitter | 4,096 and 4 MiB; under overload and from 8 on, also 250 ms of waiting to be sent |
| In flight, per submitter | 64 at first, at most 1,024 and 1 MiB; halved on each refusal as overloaded |
| Failover timeout | twice the observed latency, from 50 ms to 1 s; doubled after each failover without a receipt |
| Failover | at once on a closed connection; after 2 timeouts of silence; after 5 without a receipt |
| Move to a faster validator | after 3 round trips above 1.25 times the peers' median latency plus 2 ms, unless the submitter has a backlog; at intervals of at least 250 ms to 32 s |
| Unanswered submissions of a replaced epoch | `UnknownResult` 10 s after the change; after 1 s if they had already waited 10 s and only the new validators answer |
| Read | asks the next validator every 50 ms; fails after 10 s |

A command or an operation that loses its sequence number to another process with the same key loses only once: validators then hold back the key's other submissions until it is logged, for at most 2 s.
