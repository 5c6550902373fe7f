# A fleet's daily uploads, and the cost of a simulated day

## Problem

`uploads.args` has 65,000 routine commands a day on 648 satellites. It did not finish: 8 simulated hours took 3.2 GB. Each figure here is from one run with seed 7311 on an
overloaded machine, where the CPU time of the same run varies by a quarter. Shares are from `perf`, and from a sampling allocator.

## Changes

| Found | Share before | Change |
|---|---|---|
| Each index row in memory kept a buffer of 1 KiB for 50 bytes | 56% of the heap | Rows have no spare capacity |
| An index checkpoint holds every open command, and followed each 256 entries | 5% of the CPU, and growing | It waits for one entry per 8 open commands |
| The scenario read all commands for each order | 7% | Constant time |
| A gateway read all open commands seven times per maintenance, and sent each receipt to the validators again | 9%; 3.6 million duplicates | A summary per target; each receipt once |
| Every center logged each link of every pass in its own submission | 11,800 of a storm's 21,000 submissions | A large fleet's redundant copies wait up to 5 minutes for a shared one |
| Each proof had its own head | | [The head on board](head-proofs.md) |
| The heartbeats of two satellites with one pass in a day made every pass carry their links and proofs | 50 MB in two days | They flood only after ground passes have failed for 12 hours |
| Searches in contact plans and votes | About 10% with the planner | Merges, and a table by node number |

The shipped binary ran a day of `storm.args` in 162 CPU s and 799 MB before, and in 120 s and 634 MB after the first six changes, side by side. That includes the [smaller passes](pass-bytes.md) of the same time.

## Bytes

A temporary counter summed the courier's messages in all passes of `uploads.args`. They are divided by its 112,366 commands, of which three quarters were due within the run. Nothing is subtracted
for burns, images and the fleet's own links.

| Message | Bytes per command |
|---|---|
| Sequences, up | 80 |
| Links, down | 52 |
| Their proofs, up | 59 |
| Links, up | 67 |
| Inventories | 22 |
| Chain heads, single bundles and images | 24 |
| **Sum** | **304** |

Frames add 16%, as they do to all messages of that run. The links that go up, and a quarter of the sequences, are probably copies for other satellites: a command without an outcome after 12 hours is handed
to every satellite, even if no crosslink leads to its target. Without those copies the sum would be about 220, or 250 with frames.

## Wrong guesses

- A restarted center sends all open commands again, but that takes about 1% of the run.
- I deferred chain heads like links. The time of a head's entry bounds a satellite clock that is ahead, so they stay immediate.
- A table by satellite number did not speed up the lookup of a pass's site, which takes 6% with the planner. It was removed.
- Two tests of equivocation passed only with one random stream, which fewer messages changed. They now search a few seeds.

## What remains

- **21 routine commands are late.** Their two satellites had no flown pass between the issue and the due time, in gaps of 15 and 20 hours. The scenario has no planner.
- **A storm's day is above its CPU target, and its profile is flat.** The 42 simulated validators take 33%, the gateways 24% and the satellites 21%. No function has over 5%.
  Fewer commits would need a longer delay before outcomes are logged. With the planner, its searches alone take about as long as the whole target.
- **The uploads still cost more with each open command.** The largest parts are a gateway's list of items for a pass, at 10%, and the lookups of the validators' index, at 9 to 14%.
- **A gateway's store is no limit at the issue.** Beyond about 70,000 open commands of one operator, it evicts commands and requests them again. The issue checks a satellite's capacity
  and the 32,768 per author and center. The simulator skips that check.
