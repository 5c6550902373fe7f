# Anchors carry compact ranges, and their sizes follow from the log

## Problem 1: who can prove consistency?

A root block must prove that each anchor extends the parent block's anchor. An RFC 6962 consistency proof is specific to
a pair of sizes. The validators hold the log but do not know which anchor the proposer used last, because that block is
hours away. The proposer knows the pair but has no log.

| Option | Why not |
|---|---|
| Validators sign the previous anchor's hash instead of proving | five faulty validators could then rewrite history under the root |
| Ship a consistency proof for every pair of pending anchors | quadratic; about 1 kB each at 10^10 entries |
| Every block takes every anchor in order | one 48-byte signature and one pairing per anchor, and a backlog after an outage |
| **Ship the compact range between consecutive anchors; keep the frontier in the root state** | chosen |

Adjacent compact ranges merge without the log, so any relay can turn many anchors into one with the newest certificate.
A range needs hashes only for its own length: at most `2 log2(length)`, whatever the tree's size. The same structure gives
fork evidence for free: a frontier and a range reveal the larger tree's root at the smaller size, which an RFC 6962 proof
cannot do when the roots differ.

## Problem 2: five validators must sign the same size

| Option | Why not |
|---|---|
| The leader puts an anchor marker in a block | needs blocks while idle, and lets the leader delay anchors |
| Sign whatever size a peer asks for | safe, but one faulty validator could make the center emit an anchor per entry |
| Join a size once three peers signed it | a split of 2, 2 and 1 among five live validators never resolves |
| **A function of the committed log** | chosen |

Leaves carry the block's time, so "the entries before time T" is the same set everywhere. Cuts lie on a grid. An idle log
has no later entry to prove that the set is complete, so validators sign after a quiet period, and sign again with backoff
if no quorum forms. Signing several sizes of one log is always safe.

Within the last `anchor_delay_ms` before the cut, the size with the most trailing zero bits is taken. At 20,000 entries/s
and 10 s that is a multiple of 2^17, so a ten-minute range spans about 92 aligned units and needs about 7 hashes instead of
about 24 (calculated).

## One tree per epoch

The starting design continued one tree across validator sets. After a fork whose winner is withheld, the new set would have
to extend a tree that it does not hold. A fresh tree per epoch needs no data from the old one, and the root state keeps
every closed epoch's last anchor, so old entries are proved against the newest head directly. Submissions are signed for
one epoch, so a submission from a lost branch cannot be replayed into the next.

## A record table instead of a path through block history

The starting design proved an entry through the block that anchored it and that block's path to the head. Every head
commits to the newest anchor of every log anyway, so the proof goes straight to the head: one path in the log and one of
about three hashes in the table. Validators and gateways need no block history to serve reads, and a satellite's storage
does not grow with the chain. Headers still commit to the history.

## Entry times that stand still

A center's clocks were a day ahead for ten minutes. Entry times never decrease, so the log's time then stood still for a
day, no cut was reached, and a later burn waited 20.6 hours instead of 0.6.

| Option | Why not |
|---|---|
| Let entry times step back | the search by time and the choice of sizes rely on their order |
| Advance the time by 1 ms per block while it is ahead | a busy log would never fall back to the clock |
| Replace the cut by one on the local clock when the log is ahead | a validator whose own clock is slow would stop signing the common size, and with two others down no anchor forms |
| **Keep the cut, and also sign at a cut on the local clock** | chosen |

Without usable times there is no common window of sizes. A validator fixes a lower bound, which for a hazardous command is
its index, and signs the best-aligned size between that and its current size. That size changes only each time the distance
doubles, so retries agree whatever the clocks say. The burn now waits 0.58 hours, with the wrong clock or without. Timers
that were set under the wrong clock are discarded when it steps back, here and in the root's pool.

## A connection that nobody read

After `replace-validators` with unchanged keys, a center was never anchored again. The first guess was that the gateway
took the keys for those of the old epoch. In fact it noticed the new role and cancelled the reading task, but the node's
thread kept the writing half. The validators still got heads, so they never redialed. The end of any reading task now drops
its link. The simulator has no sockets, so only a test on real processes covers this.
