# What the bug fixes cost

Commit `f00a75b6` against the release `59c83e23`, in three alternating runs on 32 AMD EPYC cores. Nothing was tuned, and no fix was measured alone.
[Performance](../docs/performance.md#one-machine) has the medians, ranges and commands.

| Figure | Change of the median |
|---|---|
| p99 wait for a root proof, on a conventional schedule | 1.9 times as long, because [two phases are the default](bug-undecided-tail.md) |
| `six-centers`: p50; CPU time; memory | +36%; +14%; +22%, each outside the release's range. The [second mirror](bug-single-mirror.md) is a likely cause |
| `six-centers`: p99 | +32%, within the release's range |
| `nominal`: p50; CPU time | +2%; +4%, just outside the release's range |
| `nominal`: p99 | Within the release's range, but one run had 48 ms. The cause is unknown |
| `saturation`: throughput | Within the release's range |
| `saturation`: p99 of a burn's receipt | +24%, outside the release's range. The cause is unknown |

The planning benchmark reached the runs' timeout before its stages with rebooking or faults. Those stages, the WAN traffic of two mirrors,
the demo and the size of plan changes were not measured again.
