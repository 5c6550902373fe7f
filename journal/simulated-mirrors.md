# Mirrors in `scenario run`

**Problem.** Only random runs had mirrors. With a center down for 6 hours, an independent tester (a model) counted 44 logged burns that never ran in a scenario, although real mirrors would have delivered them.

| `reference`, development build, one run each on a loaded machine | CPU s | MB | Proof p99; on board p99, h |
|---|---|---|---|
| Without mirrors | 94 | 185 | 3.56; 7.76 |
| With mirrors | 279 | 660 | 3.56; 7.76 |

**Wrong guess.** I first turned them on for every run, since [they cost a third more](mirrored-anchors.md#in-the-simulator) in random runs. Those have at most five centers and few commands.

**Decision.** Mirrors run if a center forks, or is down or cut off for over 5 minutes. Otherwise they change no wait by more than that, and the everyday restarts of 2 minutes stay cheap. `--set has_mirrors=` overrides it.
The estimate that refuses a run above 16 GB counts four copies then.

**Test.** `execute_a_burn_that_becomes_root_final_after_its_center_has_died` takes its options from its scenario.
