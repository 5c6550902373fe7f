# Judging the sources of a transfer

[A timeout per substitute](wan-replication.md) has since replaced the turn's time budget.

**Problem.** Each request went to the source whose last answer had been fastest. A faulty validator that sent one valid record
per chunk always won, and destroying the center then lost 61,376 of 120,000 root-final entries. A second source was asked after
a fixed second, so a link on which a chunk takes longer carried each chunk several times.

**Decision.** Sources take turns. Waiting spends a turn's time, and verified bytes refill it at half the median rate of the
source's center. The end of that time is also the moment to ask the next source, so one rule replaces both.

With a typical chunk time T, a faulty turn wastes at most 2T, plus T per whole chunk that it delivers. Four honest and two faulty
turns of 16 chunks therefore keep about 96/132 of the rate. Where each chunk needs three copies, turns are one request long, and
the bound is about a half.

## Options

The rejected ones were worked out on paper only.

| Option | Why not |
|---|---|
| Ask three sources for everything | Three times the bytes, on the link that is the limit |
| Prefer the best measured rate | The honest rates date from small chunks or from congestion, and a faulty source needs to stay only just above them |
| Fair shares of time, weighted by rate | It has the bound, but a WAN outage charges the honest sources, which becomes minutes of credit for the others |
| Reject short chunks | Leaves whole but slow ones |
| Change the source after each chunk | The driver requests one chunk ahead, so every byte would be sent twice |

Stripes and a wider window fit the rule: each stripe, or each slot of the window, is one concurrent turn.

## Numbers

The share of the rate without faults, for 120 chunks on virtual time at 80 ms round trip and 20 ms per chunk, with sources 1 and 2 faulty
(`crates/ground/transfer/tests/transfer/slow_sources.rs`):

| Strategy | Mirror | Catch-up | Repair | Fork | Revoked client |
|---|---|---|---|---|---|
| One record, at once | 0.88 | 0.86 | 0.90 | 0.93 | 0.81 |
| One record, just in time | 0.90 | 0.89 | 0.91 | 0.88 | 0.62 |
| Whole, just in time | 0.87 | 0.83 | 0.90 | 0.88 | 0.78 |
| Whole, just late | 0.91 | 0.90 | 0.91 | 0.88 | 0.68 |
| Silent | 0.84 | 0.82 | 0.83 | 0.93 | 0.82 |
| Ever slower | 0.85 | 0.90 | 0.90 | 0.91 | 0.84 |
| Prompt, then one record | 0.85 | 0.88 | 0.88 | 0.95 | 0.86 |
| Prompt and late in turn | 0.88 | 0.88 | 0.89 | 0.89 | 0.73 |

At 3 s per chunk, 120 chunks took 123 requests.

On real processes, two sources that send one record per chunk supplied 23 of 400 records. The cost of the chunk that is requested
ahead and wasted at the end of each turn, one in 17, was not measured.

## Mistakes

A mutant that credits a short chunk in full survived the test of a destroyed center, because a turn also ends after 16 requests.

Control copies first kept only 0.47. Two guesses changed nothing: that the follower waited for the proofs of short pages, and that it
left its backlog mode too early. The cause was that one short page shifts all later ones, so that each honest list had one new
entry and needed a second round trip for its proof. Leaving such entries to the next page gave 0.45 to 0.67, and allowing a list only
half of the turn 0.52 to 0.75.
