# What the bug fixes cost

Commit `f00a75b6` against the release `59c83e23`, in three alternating runs on 32 AMD EPYC cores. Nothing was tuned, and no fix was measured alone.
[Performance](../docs/performance.md#ground-ledger) has the current figures and the commands.

| Figure | Change of the median |
|---|---|
| p99 wait for a root proof, on a conventional schedule | 1.9 times as long, because [two phases are the default](bug-undecided-tail.md) |
| `six-centers`: p50; CPU time; memory | +36%; +14%; +22%, each outside the release's range. The [second mirror](bug-single-mirror.md) is a likely cause |
| `six-centers`: p99 | +32%, within the release's range |
| `nominal`: p50; CPU time | +2%; +4%, just outside the release's range |
| `nominal`: p99 | Within the release's range, but one run had 48 ms. The cause is unknown |
| `saturation`: throughput | Within the release's range |
| `saturation`: p99 of a burn's receipt | +24%, outside the release's range. The cause is unknown |

Commit `6c6075fd` against the same release, in the same way:

| Figure | Change of the median |
|---|---|
| p99 wait under everyday faults, with the planner: for the proof; until on board | 2.0; 1.4 times as long |
| Disk of all validators after 30 s of `six-centers` | +36%. The mirrors' share doubles |
| `six-centers` for 30 s: p50; p99 | 16.0 to 24.8 ms; 47 to 80 ms. One run of the release on a busy host had 27 and 142 ms |

An attempt to count the WAN's bytes from the kernel's socket statistics on one machine gave 1.0 to 2.5 Mbit/s per center, less than the 7 Mbit/s that one mirror stores, so it was discarded.
The demo and the size of plan changes were not measured again.
