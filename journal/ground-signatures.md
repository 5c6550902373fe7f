# Ed25519 on the ground ledger's critical path

## Problem

The consensus core took 300 to 340 µs per block and validator with real signatures, and 8 µs with a stand-in. A block needs two
signatures and two batches of four verifications, and its receipt a third batch. Nearly all are made with the same 7 keys.

## Options

Microseconds for four signatures of four keys. "Warm" is the fastest of 60 tight loops. "Cold" is a median after 48 MB of other
memory traffic, in four runs on a busy machine.

| Method | Warm | Cold |
|---|---|---|
| aws-lc-rs, one at a time | 170 | not measured |
| ed25519-zebra batch (before) | 107 | 167 to 208 |
| curve25519-dalek's precomputed multiscalar multiplication, which still doubles 256 times | 76 | 145 to 176 |
| A table per key, 6-bit digits, no doubling | 60 | 186 to 236 |
| A table per key, 8-bit digits | 64 | 141 to 210 |
| **8-bit digits, all entries copied before the first addition** | about the same | **78 to 126** |

A table only ever proves a signature, by an equation that implies ZIP 215's. Whatever it does not prove goes to ed25519-zebra, so
validators with and without tables accept the same signatures.

## A wrong guess

The 6-bit tables were chosen from the warm figures. They cut the core's benchmark from 304 to 202 µs, and changed nothing in a
real center: p50 4.45 against 4.34 ms with overlapping ranges, the same CPU time, and on 2 cores p50 got *worse*, 25 to 29 ms. A
profile showed the point addition's own loads taking as long as its multiplications: the tables exceed a core's cache, and each
addition waited for one miss after another. Copying the entries first lets the misses overlap.

## What it gains by itself

One commit with the tables on and off, alternately, three runs each on an idle 32-core machine; median and range.

| Figure | Off | On |
|---|---|---|
| Core, µs per block and validator | 326 (321 to 330) | 195 (188 to 197) |
| `nominal` for 12 s, p50 in ms | 4.57 (4.39 to 4.60) | 4.20 (4.07 to 4.26) |
| The same, CPU seconds of 7 validators | 75.3 (74.1 to 75.8) | 72.5 (71.6 to 73.5) |
| The same on 2 cores, p50 in ms | 31 (27 to 34) | 27 (24 to 31) |
| `unbatched`, entries/s | 87,800 (86,800 to 95,700) | 90,900 (89,900 to 92,300) |

The last two rows are within the noise. CPU time falls far less than the cost of a block, presumably because the leader proposes as
soon as a block commits, so cheaper blocks become more blocks. The tables cost up to 32 MB per process.

## AVX-512

`curve25519-dalek` has an IFMA backend that is selected at run time, but compiled only on request. Medians of 1,000 calls on a busy machine, in µs:

| Operation | AVX2 | IFMA |
|---|---|---|
| Four signatures, tables (which use neither) | 93 | 95 |
| Four signatures, one multiscalar multiplication with decompressed keys | 124 | 71 |
| The same with precomputed keys; after 4 MB of other memory traffic | 102; 104 | 64; 103 |
| One signature without a table | 48 | 22 |

One commit built with and without it, four alternating 6 s runs on an idle machine: `unbatched` 101,400 to 105,600 entries/s against 97,300 to
102,700, and no difference in `nominal`, `six-centers` or `saturation`. An earlier series, with other changes in the same build, had shown a loss of 4%.
Point decompression, a third of a batch, is not vectorized. Replacing the tables by the second row was not built: it would be slower without IFMA.

The backend returned wrong points for some inputs before version 5.1, which would let validators on different processors disagree, so the
manifest requires 5.1.1. `cargo install --git` and a set `RUSTFLAGS` ignore `.cargo/config.toml`, and build the AVX2 backend only.

## Not done

aws-lc-rs signs in 10 µs instead of 21. Only the validator's consensus thread uses it, because it would add a large C library to the satellite's build.

## Removed

The tables and the AVX-512 backend were both removed again. They gained 0.4 ms and 4%, but put hand-written curve arithmetic
and a backend with a known past defect on the path that decides whether a signature is valid. Commit 05a83c2 has both.
Checkpoint notes, which need the cofactorless equation, are verified by ed25519-dalek.
