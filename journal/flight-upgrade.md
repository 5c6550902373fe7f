# Upgrading a flying fleet

## Problem

Governance must not enable witness votes while a satellite runs 10e8ad4, which could no longer follow the root or execute a
burn. Nothing told the ground which image a satellite runs, and no new pass message may be sent before the mode is enabled.

## Options

| Option | Verdict |
|---|---|
| A new pass message, which 10e8ad4 drops | Unsigned, so one hacked gateway could claim that an old satellite is new |
| A new kind of chain link | Old satellites relay links in batches, and would drop each batch that holds one |
| Infer it from the last executed software load | Misses a fallback, which is the case that matters |
| **Six bytes of the boot identifier** | Chosen. Every link and head already carries it, signed and logged. 80 random bits remain, and an old identifier looks marked with probability 2^-40 |

The root cannot enforce the check, because it does not see the logs' content. It does need a quorum that can decode the action.

## A loss that the pinned data revealed

The script that pins a release's data restarts the cluster just after a planned change of validators. In the first archive of
10e8ad4, all seven copies of the closed epoch ended at entry 666 or 667, under a root-final anchor of size 668. The entry log is
synced every 2 s, and only consensus replays the write-ahead log, which never starts again in a closed epoch. No validator could
then prove any of the last 19 entries. My first guess was a fault in the new audit, but the old binary reported the same.

The accelerated clock made the window easy to hit. At real speed it takes a power loss within 2 s of an anchor, and a closing
before the validators return.

| Option | Verdict |
|---|---|
| Replay the write-ahead log of a closed epoch | A second way to commit. The last commit records may be unsynced too, so it would have to search for the anchor's branch |
| **Sign an anchor only once the entry log is synced up to it** | Chosen. It costs one sync per anchor, and every root-final entry is in three honest entry logs |

`version-2.tar.gz` was written with a pause before that restart, so that it holds an intact log.
