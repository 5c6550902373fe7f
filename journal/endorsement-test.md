# An independent test of endorsed checkpoints

An independent tester (a model), who wrote none of it, tried to break the three claims on which [endorsed checkpoints](endorsed-rulings.md) become the default.
All results are of commit 01e389ec, in simulation unless stated.

| Claim | Result |
|---|---|
| A. Every fork is ruled with all endorsers but one hacked, 10 Byzantine satellites and equivocating proposers | Held while the honest endorser's validators ran. The manual allowed switching them off too early. |
| B. With every center hacked, nothing root-final is reverted and no orphaned burn runs | Not broken, but the simulator hardly reaches the critical case. |
| C. An endorser that is down, slow or lying never makes a wait longer than two phases, and an alert names it | **Broken** by a slow endorser, and by the replacement of one. |

## Forks

Each run had a fork by 3 to 7 validators, an equivocating sequencer, `f` Byzantine satellites, 2 to 6 centers, and one or two of these events. Those of governance
and the restarts came before the fork, at it, at the dispute, at the closing or once that was final. The checks had no exemption.

- The honest endorser is down, partitioned, slow or restarted, or loses its gateway or two records.
- Governance enables or disables endorsing, changes the endorsers, or replaces the validators of the honest, a hacked or the forked center.
- Two centers fork, the sequencer equivocates again, or all satellites restart. Satellites are launched, retired or rekeyed.

| Satellites | Honest endorsers | Runs | Reached an undecided tail | Stayed contested | Violated B |
|---|---|---|---|---|---|
| 31 | 1 | 36 | 31 | 0 | 0 |
| 7 | 1 | 67 | 45 | 0 | 0 |
| 7 | 0 | 17 | 13 | 12 | 0 |

On real processes, with 4 satellites and 3 centers, the root decided two simultaneous forks while the honest center was down, and a fork under a partition.
Neither reached a dispute: no scenario fault makes the sequencer equivocate.

**A ruling can need validators whose epoch is closed.** Governance replaced the only honest endorser during a fork, and its old validators stopped an hour after their
closing, as the manual allowed. Successors get no endorsement record, so the tail stayed contested in 4 of 11 runs, three of them with `close-epoch`. With the old validators kept, all 11 were ruled.

## Waits

Each burn was compared with the same burn in two phases, with 31 satellites.

| Fault | Burns over 60 s later | Largest excess |
|---|---|---|
| An endorser is absent, down in a fleet of 3 or 6, or partitioned | 0 | |
| One center of two is down | 15 of 68 | 240 s |
| A burn every 5 minutes; an endorser answers after 900 s | 3 of 96 | 0.83 h |
| The same; it answers after 200 s, and later not at all | 8 of 96 | 0.83 h |
| A center forks, and `replace-validators` follows; burns of another center | 5 of 68 | 2.7 h |

- A late endorsement took a block and a slot of its center's quota, so that center's interval doubled sooner. Burns entered a block up to 880 s later, not 20 s, and 3,000 s later without a quorum.
- A change of the endorsers was a committee change, which pauses all blocks. It raised the p99 from 5.9 to 7.3 h.

On real processes, an endorser without a quorum gave the two-phase wait: 2,115 to 2,120 s, against 2,121 to 2,127 s. Gateways named a slow endorser, with gaps. A lying one was not compared.

## What the random seeds detect

| Defect | Short fork seeds that failed |
|---|---|
| Satellites sign no denial | 3 of 4 |
| Endorsers sign both branches | 3 of 20 |
| Endorsers serve no ranges | 1 of 9 |
| Every satellite claims to have lost its witness votes, so nothing is ruled | **0 of 6**: the exemption asked the satellite, not the observer |
| A denial names no checkpoint, which can orphan root-final entries | **0 of 20**, with 16 undecided tails |

The simulated equivocation only extends each satellite's tip, which appears to leave no root-final entry in a disputed tail, and no simulated satellite signs a false denial.
So the safety of a ruling rests on the root's own tests and model check. `scenario run` checks B, but not A.

## Fixes

A slow endorser now [delays no anchor](endorsing-centers.md#when-the-anchor-enters-a-block) and is named without gaps, and a change of the endorsers [pauses nothing](endorsed-rulings.md#following-the-centers).
The manual keeps replaced validators while a log is disputed, and the seeds' exemption asks the observer. The strategy `equivocate` reaches a ruling on real processes, on a checkpoint that can be root-final.
The tester has not repeated the test on these changes, or on the following.

**One center of two down.** The 240 s were no cost of endorsing. The center returned during a pass, and [a satellite withheld a commit vote](bug-votes-withheld-from-restarted-gateway.md) from it, by a race that
either mode can lose. With that fixed, no burn of the tester's scenario is over 7 s later than in two phases.

**B at a ruling.** From seed 101,000,000 on, every third fork seed has an attacker with the keys of all gateways and endorsers. It extends one tip with both branches, gets the witness votes of `q - f` honest
satellites for the first, and adds those of the Byzantine ones. The other satellites get the second branch, endorsed in half of the seeds. The observer sees the certificate at once, and the fleet late or never.

| Of these seeds | Result |
|---|---|
| 83, unchanged code | All passed. 42 had root-final entries in an undecided tail, and 24 of those reached a ruling |
| 20, where a denial names no checkpoint | 7 failed |

The Byzantine satellites' software never casts the forged votes, so nothing binds its denials to them.
