# At most 200 kB in a pass

**Problem.** With a budget of 140 kB, single passes of 31 satellites still had up to 341 kB, and two had 5 and 6 MB. We logged the bytes
of each message kind in every large pass.

| Scenario | Largest pass (kB) | Cause |
|---|---|---|
| `polar-orbits`, `inclined-orbits` | 6,191; 4,976 | No defect. The generator of 10e8ad4 made crosslinks that last all 9 days, so this is 8 bytes per second. The present generator makes none. |
| `no-quorum` | 341 | The budget belonged to a session, and a pass has a new one whenever the peer starts or ends a silence. No session exceeded 192 kB. |
| `ten-byzantine` | 330 | Gateways sent a Byzantine satellite its whole backlog, up to 61 commands of 2.7 kB, in every pass. |
| `short` | 276 | 58 kB of commands and 25 kB of images for one satellite, and after them further certificates, outcomes and proofs. |
| `one-way` | 218 | Small messages after the budget, each with at least three repair symbols. |

**Decision.** The budget belongs to the peer, and at 120% of it everything stops but cancellations and the peer's own commands and images.

| Option | Result |
|---|---|
| Stop those too | Rejected. It would delay a burn by hours to save 3% of the link, and make a large image take five times as many passes. |
| Beyond the limit, send only overdue commands that end within 12 hours | `ten-byzantine` still had 286 kB, since its whole backlog ends at once. |
| **The same, unless the target has ignored an untimed one in two passes** | 199,978 bytes in `ten-byzantine`, 196 kB in `short`, 186 in `no-quorum` and 185 in `one-way`. The first is below the target by chance. |

The price is in `no-quorum`. Its p99 wait rises from 21.08 to 21.60 h (25.40 h at 10e8ad4), and that for acceptance from 25.2 to 28.0 h, probably because
a satellite that returns during a pass finds the budget spent. No other bundled scenario's p99 wait changes.

**A wrong guess.** We misread a count of contacts as a duration, took the 6 MB for a crosslink of 13 hours, and made the report average long contacts. That is reverted.

## Exceptions

- Beyond the budget, the first copy of each block is sent up to 110%, and proofs for the peer are deferred after the first 8. Repeated blocks, and complaints that may lack an honest signer, are deferred.
- Commands and images for the peer, and the sender's own outcomes, reserve their part of the budget. In a two-way pass, a satellite leaves out commands that it has carried for over 12 hours.
- At the limit, a command that has waited for 12 hours waits longer, unless it ends within 12 more and is timed or in its first two two-way passes. A one-way pass still carries the head with every committee change and the registry.
- A one-way pass sends only the newest 64 KiB of blocks. Once the final head has not advanced for 6 hours, half of such passes start at the oldest block instead, and stop at the budget.
  While its link would idle, it repeats segments up to 5 times and 96 KiB in all.
