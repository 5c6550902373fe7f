# The release check of format 4

The code was frozen at 4fd47744, and then changed only for what the checks found. The last change of the product is a784fc22. All checks but those on seven machines shared one overloaded machine.

| Check | Commit | Result |
|---|---|---|
| Reproductions of earlier faults, five of them adapted to intended changes | 64588915 | 137 of 140 hold. One needs an idle machine, and one can no longer set up its fork. In the third, `serve` was still reading 115 MB of orders, and called their center unread |
| Long model checks | 51459b37, 4fd47744 | All 11 of the root and all 3 of the ground hold. Three of the root's ran on the later commit, which changes no voting rule |
| The gate's three long model checks | a784fc22 | All hold |
| New seeds | 4fd47744 | 13 of 5,042 failed; see below |
| Other new seeds | 60cf73cb | 1 of 5,265 failed: in 101517124 the root never resumes after a mass wipe during a committee change. It is not traced |
| Mutants | 116 before the freeze, the others at it | 355 of 392 were caught. `root-quorum-too-small` survived, since a second bound masked it; it now changes that bound, and has not run again. `log-has-one-mirror` survived, and is not examined. The rest did not run, among them all 33 that need the whole binary |
| Upgrade in flight from a96668e5 | a784fc22 | Its tests pass |
| The demo, from a fresh clone | a784fc22 | It executed its burn in 143 s. At 60cf73cb, beside the other checks, it was too slow and was stopped. The test command did not run from that clone |
| All other tests | 4fd47744, a784fc22 | Each run had one failure among the Python tests, a different one. Both are in the README's known issues |

## What the seeds found

A general seed costs 20 CPU seconds with endorsers, and one of the fork family 2 to 3. So nine tenths of the seeds are of that family, although the others failed 25 times as often.

| Seeds | Cause | State |
|---|---|---|
| 16412007 and four more | A selected alternative outlasted its replacement, and ended as `not-selected` | Fixed in c50b6b19 |
| 24412029 | A new validator kept fetching a losing branch | Fixed in 460fac48 |
| 2412033 | A contested command read as terminal | Fixed in 38643306 |
| 3412017, 101412424 | A forecast ignored the last vote's transfer, or a closing during its lookup | Fixed in f2cce859 and fdbd0d26 |
| 101412278, 101415293 | The known halt after a mass wipe. The simulated operators did not apply its remedy | They do since 074f0e87; the halt is open |
| 3412025 | [A slow uplink's forecast](bug-forecast-ignores-slow-uplink.md) | Open |
| 24412045 | [A command that was not sent](bug-hidden-branch-command-is-not-sent.md) | The observer was wrong |

## The promise check on seven machines

Each center had a machine of 8 cores and 10,000 entries/s, with `--time-scale 2`. An independent tester (a model) had [revised the driver](promise-check-of-format-4.md); I ran it.

| Commit | Result |
|---|---|
| 4fd47744 | No verdict. Each draft ran into the scan's timeout of a minute, so no center was replaced before the readmission. The driver also lacked `store init` for its backup |
| 64588915 | 57 of 63 rules hold, over 42 million root-final entries and 600 executions. The six others concern availability: three operations never left their scan, so the forked center was not replaced |
| a784fc22 | Every operation took effect, and 57 of 63 rules hold, over 41 million root-final entries. One recorder did not finish. The examples of the other five concern the hacked center's log; see below |

**Not explained.** In that log, 352 reads were `root-final` and one software load ran, and the checker found no anchor for them. The listed reads lie between 2,273,024, which the audit of a validator proves root-final, and that validator's
size of 2,404,809. The final anchor names a tree that nobody holds. So either the checker cannot link those entries to it, or witnessed entries were not kept. Searches and the event stream of that log were also incomplete. The run's data is gone.

**Wrong guess.** The scan for open commands repeats while it makes progress. I first bounded it by a minute. Then I counted only the progress in unread logs, and dropped the bound for operations that are not urgent,
since I took that progress for finite. The second run refuted that, probably because the lookups at a lost center find the same entries again. Both rules now apply.

## The soak

At 51459b37 it broke seven rules. A gateway ran out of descriptors, which [is fixed](promise-check-of-format-4.md#findings), and the shared disk stalled for up to a minute. The ten misses that the report lists fell in that time, several at once on different satellites.
Fifteen packets were passed on after the 250 ms that a mission gate waits for a sync, and it was killed before that sync. One flipped bit in a mirror was not yet repaired at the end.

At 4fd47744, with the same seed and its files in memory, all 52 rules held for the hour, over 3.6 million acknowledged entries and 2,866 executions. No run on a real disk has passed.
