# Comparing a capture with the logs

## Problem

Digests were logged, and no command checked a file against them. In a trial by a model, a script over single lookups took 13 s per 2,000
packets. It missed 100 absent ones, because a lookup by digest cannot find what the file lacks.

## What to read

| Option | Result |
|---|---|
| The server's search index, with batch proofs | Proves presence only. A server, or the author of a proof, can omit a digest |
| A tree per satellite under the root | Small proofs that disclose nothing else, but a new consensus format, and nothing for existing data |
| **Every leaf from one before the period to one after it** | Times never decrease along a log, so this proves absence with today's data. It costs 69 bytes per entry of any satellite |

The online command feeds the validators' answers to the offline verifier. That hashes each leaf twice, and leaves one definition of a period.

An idle log cannot prove its end offline. A quorum's watermark is not signed, and a verifying command should not write to the ledger. So the proof has a gap, as a history proof does.

## What is a match

Counting digests misses reordering. One merged order by time fails for two centers that receive one pass. Matching the n-th copy of a digest in each source with its
n-th occurrence in the file rejects a correct file when two passes both have an idle packet. The rule became: each source is a subsequence of the file.

Whether the file is exactly an interleaving of the sources is NP-hard with repeated packets, so extra packets are judged by count alone.
The tolerance of 10 minutes between sources lets two centers each log an overlapping pass at its end.

## Alignment

A streaming diff with a window fails on a source that is absent for a whole pass. A greedy match decides the rule exactly, but after one moved packet it blames all that it
skipped. A patience diff names the fewest unique packets, and has no anchor in a file whose packets all repeat. The code uses the patience diff, then the greedy match in each gap,
and only where that fails the nearest point of agreement. All three run over arrays on disk.

With 1,000 swaps and 1,000 altered bytes among a million packets from two overlapping centers, it names 1,995 reordered and 998 altered packets. If every packet repeats each 16,384,
it names 9,529 reordered and 999 added ones: both centers then fit the same part of the file, and the verdict is right while the names are not minimal.

## A gate's copies

An independent tester (a model) found that a correct file failed after a fork: the log has the later digests, then the copies, then new digests, all from one client.

| Option | Result |
|---|---|
| One marker before the copies, as `relog` has | A crash, a change of center or the start of a period separates it from them. Without an end, the digests after the copies lose their order against those before |
| A source per stream tag | The copies share their stream with new digests, and every restart would end the check of the order |
| The outbox's number for every digest | The exact order, also across centers, but a marker in every submission, or a new leaf format |
| **A marker in each submission of copies** | It commits with them, and costs one entry per 4,095 copies. Its outbox number joins submissions into a run, and the time of the lost receipt keeps the copies from following much later packets |

A run is ordered against the other digests only within the tolerance, as two centers are.
