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
