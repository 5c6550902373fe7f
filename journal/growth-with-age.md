# Costs that do not grow with the log

## The problem

Every everyday operation read the whole past. `tests/client_cli/age/benchmark.rs` measures it on real processes: one center, four satellites, campaigns
of 50 executed commands. All figures are of one run on a machine with a load average above 100, so wall times are noise. The operation
counts and epochs are in [performance](../docs/performance.md#growth-with-age).

| CPU ms, release builds | Before, 2,000 commands | Before, 20,000 | After, 10,000 |
|---|---|---|---|
| A validator, from its start to a receipt | 620 | 3,720 | 210 |
| `command history --from -1h` | 520 | 6,990 | 56 |
| Drafting a revocation | 522 | 5,420 | 68 |
| `campaign list` | 486 | 6,000 | 928 |
| `serve`, from its restart to a whole list | 590 | 6,750 | 950 |
| `GET /v1/commands?limit=25` | 9.8 | 104 | 6.8 |

Each row is the gain of one change by itself, since no two of them share a path: the checkpoint, the scoped follower (three rows), the server's archive (two).

## The store

| Option | Verdict |
|---|---|
| Make the own sorted runs durable | Rejected: a manifest, deletions and recovery would have completed a second-rate LSM tree |
| redb | Not tried. As far as I know it compares no checksum on a read, and a release build aborts on any panic |
| lsm-tree, the core of fjall | Chosen. Each block has a checksum, it starts no thread, and it has no write-ahead log. One memtable with the owner's position in it is an atomic checkpoint |

lsm-tree 3.1 stores the checksum of its manifest and never compares it, so `core/index` does. A test flips bits in every file.

## A validator's checkpoint

The checkpoint holds the state that the machine derives from entries, and not a list of entries to replay: 65,536 expired commands would each cost a read.
A restored machine is thus one that never stopped and then skipped to the newest head, a state that running validators reach anyway. It names its tree, and becomes durable only
after the log has. The simulator writes one every 4 entries, so its restarts use them.

The index is not in a snapshot, because nobody could verify it.

## Skipping entries without trusting a validator

| Option | Verdict |
|---|---|
| Read from the first open order | One command that is timed two weeks ahead makes every reader read two weeks |
| Page through the open orders, and prove each list | The set changes between pages, and a liar can pad them |
| Each answer denies the unlisted entries of a root-final range | Chosen. A denial stays true, so it needs no lease. Three denials include an honest one |

A follower then looks up each older command that it meets at every center, with the quorum reads of `command status`.

`campaign list` costs what it prints, about 0.4 ms per command, so it got a limit. With campaigns of 2,000 commands, 50 of them are still slow.

## The server

Lists need any filter, any depth and `total_count`. A window of recent commands would have lost the count. Ended commands instead move to disk with their entries, a sorted row per list, and
a count per center, satellite, stage and class. Any new entry that names one brings it back, so there is one derivation of a report.

## Governance

A profile of a status at 1,000 operations showed no single cause: signatures, hashes of the growing records, and key selection per version.
Storing every registry is quadratic if each operation adds a principal. A client therefore keeps the operations and the last four registries, and replays the rest when a report reads one.
That took a status from 482 to 74 ms. A new operation is replayed from the last head's registry, and only
that registry keeps the records of operations: the server at 1,000 operations went from 54 to 25 MiB.

## Epochs

| A validator, from its start to a receipt | CPU ms | MiB | Threads | Disk, MiB |
|---|---|---|---|---|
| 1 epoch | 120 | 9 | 12 | 20 |
| 30 epochs, before | 760 | 55 | 129 | 604 |
| 30 epochs, with shared threads and without their write-ahead logs (test build) | 390 | 17 | 19 | 43 |
| 100 epochs, the same | 980 | 56 | 18 | 66 |

At 100 epochs a third of the start was my own: each empty index was deleted and created again. Most of the rest verified each epoch's old head. Both are gone. Each epoch also held three copies of its stored head, which only a scrub needs: without them 59 MiB became 27.

## The planner and the server

The planner read every control entry at its start, and kept 64 MiB of each principal's orders. It needs the open commands, and the plan changes that have expired
within a horizon and two days, for the allowance of urgent passes. Validators index both. A new follower replaces the old one daily, which was simpler than deleting ended commands with their dependencies.

The server stored a checkpoint only with a batch of ended commands, so a quiet fleet's server read years of heartbeats at each start. Any 256 root-final entries now suffice.

## The soak

| Finding | Change |
|---|---|
| A validator that had started from a snapshot was not ready for over 5 minutes, and followed no head. It indexed the old control entries through the archive, in one job, before it had pinned them | It waits for its pinned pages |
| Each refused read logged a warning: 2,000 per validator in a minute's outage of the archive | After 16, one in 1,024 is logged |
| SeaweedFS held 25 times the records, since a validator replaces its newest part at each anchor | The tool vacuums it each minute |

The hour spans five mission days, less than a gateway or a satellite keeps reports, so it does not show where their memory levels off.

## Not done

- Past epochs behind a Merkle root. Every proof and reader indexes the registry's list of epochs. A stored head still has 168 kB at 100 epochs, and decoding those is about half of a start.
- A history proof holds every governance operation.
- A validator anchors nothing while it builds an index, as after the entries before its snapshot have arrived. Admission does not verify an order's signatures and the index does, so a flood leaves such a backlog too.
- A simulated day's cost doubles until about day 40, and then stays. The largest increases are the proofs of the harness's filler log and the couriers' scans of their reports.
