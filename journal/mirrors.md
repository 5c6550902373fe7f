# Mirrors and the one transfer protocol

**Problem.** A root-final entry existed in one building. Destroying a center and following the documented recovery lost 7
of 12 entries, and the restored ones could not be read, fetched by peers or backed up (D1). There were also two transfer
protocols: for a record whose key had rotated, catch-up needed three identical copies and repair took the first (D5).

**Decision.** Every validator of the next center pulls the whole log into an ordinary epoch without consensus, so that
scrubbing, retention, proofs, audit and backup needed no second implementation. One state machine, `Replicator`, decides
every fetch outside consensus, and catch-up shares its chunks and its rule for signatures.

## Options

Only the rows with numbers were measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds the copy | all 7 validators of one center | The gateway: one untrusted disk, and no quorum for lists. Three validators: 3/7 of the cost, but a list would need all three. |
| Direction | pull | Push needs a queue per mirror in the validator that confirms entries. Waiting for the mirror before an anchor would close the window during a WAN outage, but lets one center stop another's burns. |
| Addresses | announced by two gateways, whose configuration already lists them | In `node.toml`: existing fleets would have no mirror until 42 files were edited. From every gateway: one hacked gateway could send the whole fleet to any address. |
| Completeness of control entries | three sources list each range | No Merkle proof shows that a list is complete. Sending the proofs with each list would transfer each three times. |
| Absence at a mirror | its own error, `MirrorEnded` | `NotFound` is wrong if only the client is cut off from the center. |
| Detecting an outage | a probe of the validators' status | The age of a request: a list of 1,024 proofs is slow at a healthy center too. |
| A partly lost log | keep the older root head | Keeping only the record proof, as before: a batch needs the anchor's certificate, and a backup the head. |
| A single restored copy with a rotated key | accept it if the epoch is closed and a quorum lacks it | Any former key of the client: a leaked one could then re-sign later records, and without a WAN not every former key is known. |
| Entries above the last anchor | kept, as orphaned | A governance action that closes an epoch at a receipt would make them root-final. The root's state has room only for a BLS certificate, so it was not built. |

## Numbers

Largest age of an unmirrored entry in a minute of virtual time, at 80 ms round trip, with two of seven sources faulty:

| Fault | None | Silent | Forged receipts | Altered records | Slow (0.9 s) | Stale receipts | Withheld records | Overstated size |
|---|---|---|---|---|---|---|---|---|
| Lag, s | 0.4 | 0.4 | 0.4 | 0.6 | 0.9 | 0.9 | 2.1 | 2.1 |

Four runs of `tests/center_loss` on one machine at 20,000 entries/s lost 200 to 800 entries, from the last 9 to
46 ms. That is far below the poll interval of 250 ms, because the seven mirrors poll at different moments and then fetch
from each other.

CPU per validator in percent of a core: two centers at 20,000 entries/s each, development build, on a machine whose load
average was above 60 for the first two rows and about 32 for the others, one run each.

| Thread | `transfer` | `maintenance` | `service` | `log-sync` | Others |
|---|---|---|---|---|---|
| Without a mirror | 0.0 | 3.0 | 3.9 | 0.5 | 18.1 |
| First version | 4.1 | 5.5 | 5.1 | 0.8 | 19.3 |
| Without a mirror | 0.0 | 2.6 | 5.1 | 0.5 | 62.8 |
| Final version | 3.4 | 3.8 | 5.4 | 1.1 | 62.4 |

The estimate had been 4 points in all, and had left out scrubbing. Three pairs of `six-centers` runs of the first version
overloaded that machine (load average up to 225): p99 was 0.9, 6.0 and 0.5 s without mirrors, and 17.5, 54.2 and 0.9 s with
them. That says nothing about an idle machine, but it is why a mirror's threads now have a lower priority and scrub at a
quarter of the rate. `SCHED_IDLE` was not tried, because a saturated machine would then stop mirroring. In the last two
rows p99 was 22 ms without mirrors and 29 ms with them, and p50 was 7.9 and 6.6 ms, so other work decided those figures.

## The cost in latency

The goal is at most 10% on the p99 of `six-centers`. **It is missed, and none of the changes below was kept.** All runs used
release builds on otherwise idle virtual machines with 32 AMD EPYC cores, 42 validators and one disk. Each table is from
one machine, and gives p99 in ms unless it says otherwise.

Four alternating pairs of 30 s at `bb8e8b2` gave 25%:

| Variant | Runs | Median | Validator CPU, s | Peak RSS, MB |
|---|---|---|---|---|
| `--no-mirror` | 32.1, 24.9, 27.6, 22.2 | 26.3 | 580 | 160 |
| Mirrors | 33.7, 37.1, 28.3, 32.2 | 33.0 | 616 | 220 |

Six rounds of 10 s at `d2bfa3a` with temporary switches, in random order within each round:

| Variant | Runs | Median |
|---|---|---|
| `--no-mirror` | 19.2, 18.2, 17.9, 16.9, 21.9, 16.3 | 18.1 |
| Mirrors | 24.2, 22.6, 20.1, 21.0, 22.1, 19.7 | 21.6 |
| No sync of the mirror, which also leaves nothing to scrub | 22.2, 20.1, 19.4, 21.4, 21.5, 18.7 | 20.8 |
| No scrubbing of the mirror, and no control copies | 20.8, 19.4, 19.0, 18.8, 19.1, 18.4 | 19.1 |
| The mirror's `transfer` and `maintenance` under `SCHED_IDLE` | 21.8, 20.4, 18.9, 19.3, 21.3, 19.2 | 19.9 |
| Polls every 60 ms, for smaller chunks | 73.3, 22.5, 20.2, 34.9, 20.6, 20.0 | 21.6 |
| State files replaced with `RENAME_EXCHANGE` | 22.2, 19.5, 20.5, 20.7, 21.0, 19.8 | 20.6 |
| The same with `--no-mirror` | 18.6, 17.5, 16.4, 16.1, 17.3, 16.6 | 17.0 |

Five rounds of 30 s at `772e630`. The virtual CPUs waited 261 and 47 s for the host in the first two, and under 4 s in the others.

| Variant | Runs | Median | Median p50 | Validator CPU, s |
|---|---|---|---|---|
| `--no-mirror` | 45.8, 21.0, 20.7, 19.8, 20.1 | 20.7 | 10.4 | 605 |
| Mirrors | 33.5, 28.1, 23.8, 22.4, 21.9 | 23.8 | 12.1 | 637 |
| All four threads of the mirror under `SCHED_BATCH` at nice 5 | 29.9, 26.5, 22.4, 22.6, 38.0 | 26.5 | 12.0 | 643 |

Five more rounds of 10 s at `d2bfa3a` separated scrubbing from the control copies:

| Variant | Runs | Median |
|---|---|---|
| `--no-mirror` | 17.2, 17.2, 16.7, 15.1, 15.8 | 16.7 |
| Mirrors | 20.7, 20.5, 20.4, 19.8, 20.0 | 20.4 |
| No scrubbing of the mirror | 19.6, 20.1, 20.2, 20.4, 20.3 | 20.2 |
| No control copies | 37.2, 20.3, 19.0, 19.1, 19.1 | 19.1 |

- No single cause was found. The control copies account for about a third of the cost. Their polls were suspected, but they are
  not empty: 1.5% of the workload's submissions are commands, and each validator fetches and verifies a proof of every command of four
  centers. Signature checks, serving chunks, the mirror's direct writes
  and lock contention were not isolated.
- The first guess was that the mirror's syncs stall the write-ahead logs. But p50 rises by the same share as p99, and removing
  the syncs saved 0.8 of 3.5 ms, which is within the spread. The validators keep 20 cores busy and issue about 40,000 writes/s
  without mirrors, so any added work probably lengthens every commit.
- `SCHED_IDLE` halved the cost. It was rejected because a saturated machine would stop mirroring, and could lose more than 5 s.
- `SCHED_BATCH` keeps the thread's share and only ends preemption at wake-up. It showed no gain beyond the spread.
- `RENAME_EXCHANGE` reuses the old copy's blocks, and removed a quarter of the disk's discards. Its medians are 1 ms lower
  with and without mirrors, so it does not improve the ratio. It was not tested against crashes.

## A center destroyed on separate machines

One run of a release build of `bb8e8b2` on 32 virtual machines: three centers with 2 cores per node, 80 ms apart over a
tunneled network, and 31 satellites at speed 600. One [recorder](../docs/testing/promise-check.md) per center sent 20,000 entries/s
and a command per second throughout. After 67 s the eight machines of center 1001 were cut off within 0.3 s, so that none
could feed the mirror after the last receipt, and then destroyed. Seven minutes later, most of it spent waiting for new
machines, the center ran again by the four steps of `docs/mirrors.md`. Addresses did not change.

| Index in epoch 0 | Meaning |
|---|---|
| 1,323,520 | the final anchor; all below are root-final and equal to what the recorder sent |
| 1,339,364 | the end of the mirror, of the rebuilt validators' log and of their backup |
| 1,343,256 | the end of the recorder's receipts: 105 submissions with 3,887 entries are lost, from the last 186 ms |

The loss is four times the worst on one machine, probably because of the round trips.

| Step; reads ran at center 1002 | From the mirror | After the rebuild |
|---|---|---|
| `log`, 1,339,364 entries | 12.8 s | 16.3 s |
| `get --proof`, each accepted by `verify` | 2.3 s | 0.7 s |
| `command status`; `command history` | 2.5 s; 13.2 s | 1.0 s; 5.6 s |
| Search by packet digest | 5.1 s, marked incomplete | 0.5 s, complete |
| `store backup`; `audit` of it and of a validator | not run | 6.9 s; 4.7 and 8.3 s, no finding |

The two governance operations took 50 and 29 s. The rebuilt center fetched its own mirror of center 1003, 12 million
entries, within 2 minutes; `orbital_center_mirrored_entries` read 0 until it had caught up. Epoch 0 kept 83 commands, all
root-final. The 74 approved ones ended, 26 of them after the destruction, and none of the fleet's 801 executions was repeated.

The fault file cannot declare a destroyed center, so the checker reported:

| Rule | Violations | Cause |
|---|---|---|
| `acknowledged-is-stored`, `receipt-matches-log` | 105 each | the lost submissions |
| `status-matches-root` | 14 | by the counts, 13 reads that returned `orphaned` without a fork, and one earlier read of a lost entry |
| `subscription-has-no-gap` | 1 | a rewind, to the last entry known to be root-final |
| `stored-was-sent`; `client-order` | 4; 2 | a mistake of the test: subcommands used the recorders' keys |

The mistake showed that a shared key reorders a pipeline, where the documentation had said "safe but slow".

## Mistakes

- The replicator dropped every receipt below its certified size unread, so it missed a shorter conflicting branch. The fork
  test found it.
- The mutant `mirror-returns-to-losing-branch` survived until the test offered a losing branch shorter than the anchor.
- Batches of a partly lost log were proven under the older head, and single entries were not.
- Control copies appended a new proof for each pending entry at each anchor. A benchmark with 70,000 commands and 42
  validators reached 14 GB, probably for that reason. The file is now rewritten.
- The test that no validator changes branches in an open epoch slept for 1 s and then found no change, which a slow machine
  satisfies too. It now waits until a mirror has changed, and a test on virtual time shows that a member sends no request.

## Two documented limits that were wrong answers

- The read lease used the monotonic clock alone, which can omit a suspension. It now also follows the wall clock. A host
  can freeze both, which needed [a round per read](bug-lease-outlasts-pause.md).
- Two processes with one key that submitted equal entries got one entry between them, because RFC 8032 gave them equal
  bytes. A nonce in the submission would change frozen bytes, so each submitter salts its signature's nonce instead, and a
  retry must repeat the signature. A faulty validator can still confirm one entry to both: no tree covers signatures.

## What an independent review found

Each of these had a failing test before its fix.

- **The last-copy rule counted only the own center.** After a rebuild all seven validators lack the log, so the rule held as
  soon as the honest mirrors were unreachable: one faulty source installed 6,000 entries with destroyed signatures. Now a
  quorum of every source center must state that it lacks the records. Asking only the assigned mirror was rejected, because
  `mirror.centers` and earlier assignments put full copies anywhere.
- **The audit of a data directory skipped `mirror-*` silently.** It now audits them. Failing on a mirror that ends before the
  anchor was rejected: every running validator would fail now and then.
- **Keys were read only from `control/`,** but the fully mirrored center has no control copy. A key that it had registered gave
  `unknown-key` on an intact store. The tools and the archiver now read every stored log. The archiver had also uploaded
  operations only when the root's sequence number changed, which can be before they are copied.
- **The audit dropped every stored receipt that the log did not hold,** as if it were an orphaned branch's, so rewritten or
  removed ground-final entries passed. Now some branch must hold each receipt.

The salted nonce prefix was found sound: it stays secret, the message still enters the nonce, and the public key is derived
from the signing scalar.

## Sources, control copies and returning validators

A mirror pulls, on threads of lower priority, so no receipt waits for it. While five validators of the log's center are down or
lack the anchor, it also pulls from every other center that holds a copy, retired ones included. So a center that gains an assignment
fetches the whole log by itself.

A control copy keeps one
proof per entry for good, and is rewritten once a third of its proofs have been replaced by newer ones. Proofs of
entries above the anchor are renewed after a new anchor, at most every 15 s. Chain links and the outcomes of other
centers' commands are not copied, because every center logs them itself.

A validator with an empty disk fetches its center's earlier epochs before it joins consensus, unless two peers state that they hold no more, or its peers have lacked a quorum for 10 s. A start does not ask for certificates if four peers are running already.

`orbital_validator_incomplete` is 1 while, for any log that the validator stores in full:

- it lacks root-final entries, or a losing branch that a source lists or may still list;
- the log has no anchored closing entry, and a source or a connected predecessor has not answered or failed, or has offered a larger receipt. For a growing mirror, each source's first receipt counts;
- its head does not list its key, or shows an earlier epoch of other keys as `closing`.

An old validator sends its commands to the gateways until five new ones hold every log. Those of a retired center ask its first mirror instead.

Until five validators of each mirror have answered them, the validators of a rebuilt center refuse to say that the old epoch lacks an index above its anchor.

If a center is restored from a backup that ends before the root's last anchor, no entry can be proven against that anchor,
because the proof needs hashes of the lost entries. A validator therefore keeps the newest root head whose anchor its log
holds, in `epoch-E/matching-head.*`, and its peers fetch that head with the log. The same holds for the largest witnessed anchor.
