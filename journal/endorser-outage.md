# An endorser's outage in a storm

**Problem.** With 648 satellites and an endorser down for 71 minutes of a storm, a proof took 3.24 h at p99 on real processes and 2.62 h in the simulator
([where the time goes](where-the-time-goes.md)). Burns of the last minutes before the outage also lost their one-sweep proof.

The scenario is `storm.args --planner`, with the commands of its first 8 hours and 14 hours of mission time. Center 1001 is down from 23,310 s to 27,570 s, and one validator of 1002 from 22,800 s.
Seed 740001 was used for tracing.

## The 40 minutes

Two runs of 9ba1fb51 on real processes had a p99 of 3.29 and 3.64 h. The center voted again 3.9 and 4.5 mission minutes after its restart began, and no validator abstained.

| After the return | Simulator | Real, first run | Real, second run |
|---|---|---|---|
| Passes that the planner added in 10 minutes, for the period from 28,800 s to 32,400 s | +58 | -72 | -82 |
| Minutes until the outage's burns had their proof | 83 | 117 | 134 |

**Cause.** A gateway reported the witness votes for the first block that holds an entry, although that block was not endorsed. While the endorser was away, it also reported that witness votes do not count.
Upon the return, the planner therefore saw 450 burns with most or all of their votes. It cancelled the passes of the sweep that they still needed.

**Why the simulator hid it.** Its planner took a command's time from the scenario, and the service takes it from the ledger. So only the simulated planner knew that 60 burns of center 1001 had waited for 71 minutes,
and it booked a sweep for those, which served all. With the ledger's time, the simulator has 3.20 h. The 2.62 h were never within the product's reach.

**Fix.** `witness_voters` counts from the first block in which an anchor with the entry is endorsed. The planner follows the commit votes where those are further, as after a long outage.

**Wrong guess.** A tester's lead was that restarted validators abstain. The first small run on real processes showed it at once, for five validators of seven, so I fixed
[that](bug-restarted-endorser-abstains.md) first and took it for the cause. It costs a whole sweep where it occurs, but it occurred in neither large run.

## Checkpoints from before the outage

Two things lost their proof. A block took the newest anchor, and so skipped the endorsed one. And a gateway proved entries only against the highest witnessed block, which with 31 satellites
is usually several blocks above the previous one.

| Option | Verdict |
|---|---|
| End a block at the endorsed checkpoint, and leave the rest to the next | Not built again: it [delayed anchors](endorsing-centers.md#when-the-anchor-enters-a-block) by up to 880 s |
| Keep the last endorsed checkpoint in the root's state | Not built. It changes every proof and the denials, and serves only a fleet in a new format |
| Two blocks whenever the newest anchor is unendorsed | Not built. An endorser that is always slow would double a center's use of its quota |
| **Two blocks, if the next anchor has waited twice as long as the last endorsement took** | An endorser of constant speed never causes it. The second block follows without an interval |
| **A gateway derives the certificates of ancestors** | Votes are cumulative, so it only prepends block hashes. Any node could always do so, and denials already cover those checkpoints |

The split costs one slot of the quota per outage. A faulty leader of the sequencer can split each block that has an endorsed anchor, and so fill the window twice as fast. I first split in every format. An independent tester (a model) saw a gateway of 9ba1fb51 refuse a block as early,
so the split now needs format 5. An anchor that arrives within two collection times of a block, as the outage begins, still takes the previous checkpoint's proof with it.

## The first blocks after the return

A large fleet's blocks are up to 10 minutes apart. The returning center's own burns arrived just after the block with the endorsements. They missed the booked sweep, and their proof came 23 minutes after the others'.
That interval no longer applies to a block of late endorsements, which has a limit of its own. I also tried to lift it for an endorser's first anchor after 50 minutes.

## Each change by itself

Hours of the proof, p50; p99, on seed 740001. A real figure is one run on [seven machines](where-the-time-goes.md), and a simulated one has no mirrors unless it says so.

| Build | Simulated | Real processes |
|---|---|---|
| 9ba1fb51 | 2.15; 2.62, with the planner's unfair time | 2.68; 3.29 and 2.95; 3.64 |
| With the adoption, the split, the ancestors' proofs and prompt late endorsements | 2.16; 2.60 with that time and mirrors. **2.27; 3.20** with the ledger's time | 2.29; 3.16 |
| Also the corrected votes | 2.03; 2.70 | 2.13; 2.57 and 2.01; 2.64 |
| Also the planner's new costs for plan changes, the choice of the commit votes, and the other changes of that hour | 2.21; 2.89 | |
| Also the prompt block for a returning endorser | 2.21; 2.94 | |
| The result, with mirrors | 2.20; 2.84 | 2.21; 2.82 |

So the votes alone gain 0.5 to 0.6 h at p99. The split and the ancestors' proofs do not move the p99, but the median. At 9ba1fb51, real burns from up to 11 and 16 minutes before the outage waited for the return, and simulated ones from up to 7.
Now those of the last 48 s do, whose anchor the dead center had not signed. I did not measure the four changes of the second row apart.

**The prompt block for a returning endorser showed no gain:** 2.94 h against 2.89 h, and on seed 911207 2.83 h against 2.82 h. It is the commit "Propose a returning endorser's anchor without a large fleet's long interval", and is removed again. The runs of the result still had it.
The fourth row costs 0.19 h. I suspect the planner's higher price for changes, which also took a pass from 120 kB to under 80 kB, but did not separate it from the rest.

[Where the time goes](where-the-time-goes.md#after-the-bug-round) has three runs of each build: real over simulated is 0.98 to 1.02, against 1.26 to 1.39.

**Costs elsewhere.** Before the last row's changes, 18 of the 20 bundled scenarios ran to their end without a violation. The twelve of them that `docs/performance.md` lists have its waits, but for 4.97 h against 4.96 h in `missed-passes`.
`large-fleet` and `ten-byzantine` did not finish in the time that I had. The first two days of `large-fleet` take the same CPU time as at 9ba1fb51.

**What stands in the way.** The wait is the outage plus one sweep, and the planner's budget sets that sweep. After the return, a forecast still replays the sweep from the burn's submission, so by reading it can be early by up to the outage.
