# What shortens a receipt's path

## Problem

The sync of the receipt was the third on its path, and six centers on one machine went from 14 to 21 ms at p50. A burn at saturation waited 65 ms at p99.
Before redesigning anything, we measured what each proposal could gain at most.

## Each change by itself

One build with a switch per variant, alternating with a96668e5 on an idle 32-core machine; three 5 s runs each, in order. `saturation` has `hazardous_rate = 20`.

| Variant | `nominal` p50, ms | `nominal` p99 | `six-centers` p50 |
|---|---|---|---|
| a96668e5 | 5.8, 6.2, 5.5 | 10.3, 10.6, 9.2 | 24.6, 27.1, 25.4 |
| No switch | 6.0, 5.9, 5.8 | 9.8, 9.4, 9.2 | 26.0, 28.1, 21.8 |
| No sync of the receipt, which is unsafe | 5.5, 5.7, 5.1 | 9.0, 8.9, 8.0 | 19.9, 28.4, 24.3 |
| An origin forwards at once up to 64 KiB instead of 16 | 5.9, 5.8, 5.4 | 10.5, 9.8, 9.0 | 21.7, 27.8, 23.1 |

| Variant | `saturation`, million entries/s | Burn p99, ms |
|---|---|---|
| a96668e5 | 2.55, 2.35, 2.34 | 68, 68, 65 |
| No switch (30 ms) | 2.35, 2.46, 2.47 | 62, 65, 75 |
| `target_latency_ms = 15` | 2.25, 2.12, 2.14 | 30, 33, 36 |

## Decisions

- **The send windows aim at 20 ms.** 15 halves a burn's wait, but leaves no margin above nine tenths of the throughput. With 20, at ec08ff9a, a burn's p99 was 44, 44 and 41 ms,
  at 2.25, 2.19 and 2.28 million entries/s. The alternating runs of a96668e5 had 66, 68 and 72 ms at 2.38, 1.56 and 1.75 million; its host was contended in the last two.
- **The receipt's sync stays.** Storing each share with its commit record would replace it, and gain at most the row without the sync: 7% at p50, where a simulation had predicted 15%.
  For that, recovery would need the disks of five signers instead of one, and a block would have to be hashed before its append.
- **The light-load limit stays.** The runs do not resolve a gain.

So a quarter less at p50 needs fewer rounds: the commit certificate as the receipt, or a proposal on the parent's lock.

## A wrong guess

We took the target for a free parameter. With 20 ms and links of 8 ms, `open_window_although_network_is_slower_than_target_latency` fell from over 900 commits to 95.
The latency that a window accepts as the network's own was bounded by 4/3 of the target, so the window settled just above its minimum. That bound is now 40 ms.
The leader's time limit keeps its allowance of 30 ms too.
