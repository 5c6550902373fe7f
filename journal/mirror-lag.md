# The lag of a mirror

**Problem.** A destroyed center may lose 5 s of entries, but without any fault the lag reached 15 s on a link with three times the log's rate.

## What a trace of every request showed

Three centers on 20 Mbit/s, with `ORBITAL_LOG=orbital_validator::transfer=trace`. At 150 ms the lag was 3.3 s at the median and 13.7 s at most.

1. **The owner made one request at a time.** A fetch had one receipt as its target, and the next fetch began after its last chunk.
2. **Nearly every request used an idle connection.** Only the source that had just been polled was known to hold the newest receipt. A chunk
   then takes 1.0 s, which is 6.3 Mbit/s for a log of 7.
3. **The window stayed at one,** because its controller took a request of over 1 s for congestion.
4. **The probe then collapsed the link.** After 3 s two more validators fetched the same chunks, each with repeats. One chunk crossed the link seven times,
   and took up to 4 s.

The model in the tests had no slow start and sent one response after the other, so it showed none of this. It now has both slow start and a shared link.

## Changes

| Change | Without it, in the model | With it |
|---|---|---|
| A fetch takes each new receipt as a further target | largest lag 2.4 s | 1.3 s |
| The next two owners fetch only receipts that are late, instead of probing for 3 s | 5.7 s with two silent owners, and 4.2 s at worst with the probe | 2.8 s; 3.5 s at worst |
| They do not while three sources answer late | 3.4 s of lag remain 12 s after an outage of 2 s | 0.4 s |
| Requests for full chunks are paced | 72 Mbit/s of 100 | all of it |
| The window follows the rate of arrivals, also from peers | not measured alone | |
| No frequent polls in a long backlog | 95 Mbit/s | all of it |

With real TCP between two network namespaces (20 Mbit/s, 150 ms, a queue of 50 ms, one run each), the median lag fell from 2.8 and 4.0 s to 1.1 s, and
the largest from 8.7 to 1.8 s. [The measurements](earlier-measurements.md#mirrors) have the figures from separate machines. The 10 s at 24 centers
was not traced. A center with 3 cores reached 9.5 s before the change; after it, none of 24 with 8 cores exceeded 2.4 s.

With two faulty owners, two sources that withhold records and a slow start for every response, the model's lag is 4.6 s. That leaves little margin, and
it needs room on the link: on 20 Mbit/s, faulty owners that fetched their own copies pushed it to 8.5 s. Sources do not limit what a validator requests.

## Tried or considered, and rejected

| Option | Why not |
|---|---|
| A successor pauses once a peer has overtaken its request | Built. It still took half of the link: 3.7 s of lag remained 12 s after an outage. |
| It pauses in proportion to its own slow request | One faulty source could then silence it. Three late sources include an honest one. |
| It abstains while the lag falls | A faulty owner raises the lag in steps. |
| Ownership moves on whenever the lag rises | Faulty sources stall each new owner until it is replaced. |

A window from the smoothed rate alone stayed at two chunks on a very slow link, because chunks that arrive together look fast. A request of over 2.5 s now resets it.

## Catch-up misses its target

Seven chunks shared the link, ended together, and left it idle for a round trip: 0.66 s per cycle, of which 0.46 s carried data. Pacing
removes that. From the validators' start the rate at 150 ms rose from 47 to 58 Mbit/s, but on a backlog of 5.2 instead of 3.3 million entries. At 80 ms it stayed at 67. In the trace at 120 ms,
the 36.9 s divide as follows:

| Part | Time |
|---|---|
| The log at 100 Mbit/s, with TCP's headers and the 3% of overlap | 26.3 s |
| The start: handshakes, the first chunk alone, then six idle connections | about 2.5 s |
| Two changes of owner, each to seven idle connections | about 2.5 s |
| An idle link in between, where the rate is 76 Mbit/s | about 5.5 s |

A source carries one request at a time, so a connection that recovers from a loss holds up its source. And the requests of a job leave only when the job has verified all
its chunks, at about 35 ms each. Two requests per source should hide both; that is not built.

Wrong guess: that ending a job after one write would help (the commit "End a transfer job after one write", which the next one removes). Between two namespaces on a busy machine, three backlogs took
21.5, 20.9 and 21.5 s with it, and 20.9, 20.2 and 19.5 s without.

## Receipts at 24 centers miss theirs

The earlier ratio of 10 compared a run with root finality to one without. In runs of equal length it is 1.36 between the medians, and 1.5 for the median center.

| Median p99 of intervals of 3 s | With mirrors | Without |
|---|---|---|
| Before the first witnessed block | 41 ms | 24 ms |
| After it | 108 ms | 72 ms |

At speed 120 a block is witnessed about every second. All 24 gateways send it to seven validators that share 8 cores, and they verify it at the same
moment. That needs no mirror. Mirrors take about one core of the machine: 0.33 to verify and store the full copies, 0.2 in the network's tunnel, 0.2 on the service threads, 0.1 for scrubbing
and under 0.1 for control copies. The consensus threads then get 2.2 cores instead of 2.8. With a machine per validator the ratio was 1.01, at six centers.

Wrong guess: the signature checks of control copies, for which one proof per page was planned. They are the smallest part. Their thread lacked the lower priority that the documentation stated, and has it now.

One center's p99 was 20 s in a trial. Its hypervisor had taken 3 to 4 of its 8 cores, so the benchmark now reports that share.

## No protocol bounds the lag on a link that faulty validators can fill

The bound is promised with two faulty validators on each side. Those of the log's center hold the log, and can send it to those of the mirror any number of times.
Such traffic passes through no honest process, so no rule of an honest one can refuse, delay or even see it. The link divides its rate among connections, whose number the
faulty ones choose. With two copies of 7 Mbit/s they leave 6 of 20, the honest copy falls behind by 1 s every 7 s, and the lag exceeds any bound. The entries are digests, so compression does not help.
Slowing the log to the mirror's rate would make receipts depend on the WAN, which the center must survive without. Only the routers can reserve a share for each host.

`bound_the_lag_on_a_link_without_room_for_the_copies_of_faulty_owners` is expected to fail. Its faulty owners take their copies from honest sources. Two rules against that were reasoned, not built:

| Rule at the honest sources | Why it restores no bound |
|---|---|
| A quota per requester | Any validator may be the only honest one that still fetches, so each needs a quota of the whole log |
| Refuse a validator that three of its peers accuse of sharing nothing | It could pass the test, but the same two copies can come from the faulty sources |
