# Operators and wider faults in the random seeds

## Problem

Thousands of seeds passed while burns ran late, twice and after their cancellation. The seeds had only untimed hazardous
commands, one governance action and clock errors of two hours. Each validity window grew by the injected skew, and
satellites that lost a disk were exempt from execution. The new gate also holds commands after a start, so a run without
operators who answer never completes.

## What an operator may rely on

| Option | Result |
|---|---|
| Confirm every hold | Not built: it repeats a burn after a rollback, by design |
| Confirm unless the ledger shows a run, a branch or a gap | Not enough. If the link of the run was lost with the disk, the chain equals that of a plain restart |
| **Also ask telemetry, as the manual says** | Chosen. The gate alone must still prevent every unconfirmed repetition |
| Read only the centers that the WAN reaches | Seed 275 had no WAN and no disk loss, and the command's center saw a gap for 24 hours. A satellite releases a link once two centers hold it, so operators now read all logs |

## From exemptions to explanations

The old check asked whether the target was faulty, and then checked nothing. The new one asks, for each logged outcome of
a command that did not run, which drawn fault explains that kind. Two first versions were too strict: a software load is
`accepted` before its image is complete, and a fork voids a routine command that was accepted on a receipt.

## Defects found

| Seeds of the first 1,000 | Symptom | Cause | Fix |
|---|---|---|---|
| 12, such as 220 | A root-final command is never delivered | Validators forgot open commands while their clock was months ahead | They mark them as expired, keep a bounded number, and resume when the clock returns |
| 101 | After a readmission the root changes its view for ever | Under the `reports` rule the tip chose the proposer, but the block extended the certified base. An uncertified block had changed the proposers | The parent of the next block chooses |
| 26 | A valid command ends as `effect-unknown` | The gate stored a time that its peers contradicted as checked. A second start with that clock counted as a restart, which needs no peer to refuse | The time is stored only if peers agree within an hour |
| 134 | An outcome does not leave in a good pass | A clock before the mission's start always reads zero, so the pacer never freed the link. A reset to 1970 does the same | While the clock reads zero, the link's timers run on uptime |
| none; by reading | A gateway clock a month ahead deletes uploaded images | Retention by the clock alone | Old uploads are deleted only to make space |

The first guess for seed 101 was a rejoin request under a rotated key, because the error was "signature is invalid". A
backtrace showed the block's own authorization.

Three observer rules were refuted too: a late confirmation ends as `expired` inside its window; a gateway whose clock is
past every window uplinks nothing, like one that is off; and a wiped satellite reports only after its rejoin is final.

Seed 3170 was a defect of the simulator: its gateway client repeated a submission under a replaced key, which the process
signs again. In seed 3894 four of seven satellites shared a clock 11 months ahead, and one restarted and refused a command
as `expired`. That follows the gate's rule, so the check accepts it. Requiring a gateway's time for a refusal would prevent
it, but a satellite without ground passes could then end no command after an outage.

Seed 5745 showed the stopped clock of seed 134 on a gateway, which then failed to uplink a cancellation; the first fix had
covered only satellites. Seed 4606 broke P2: all four satellites finalized blocks over crosslinks while the only center was
off, and then all lost their disks. No copy was left, which is outside what a readmission assumes. With crosslinks, a seed
now wipes less than a quorum.

In seed 7004 a gateway whose validators were off logged an outcome at a center that had been Byzantine earlier. The
observer ignored that log even after the replacement of its validators, and now counts the new epoch.

## Cost

A seed takes about 2.4 CPU-seconds in a test build, measured over 1,000 seeds at a load average above 100 on 32 cores.
The profile is flat, with SHA-256 first at 7%.

## Not covered

The added center never starts, the revoked principal signs no command, and the replaced governance key signs no operation.
No command has a predecessor, is a recovery command, or expires within the run.

## A forged time from the only gateway

In seed 5352 an accepted burn ended as `missed` on a healthy satellite. The fleet's only gateway was Byzantine, and a trace
showed briefings up to 14 minutes behind and centuries ahead. The gate could let that gateway's earlier, agreeing report outvote the new one.
But the same two reports arrive when both clocks were wrong and the gateway's has been corrected, and the burn would then run
at the wrong time. A miss is the safer failure, so the gate is unchanged. The check accepts `missed` if every gateway is
Byzantine at the command's time and has had a pass with the target. The other 9,999 of the first 10,000 seeds passed without it.

An independent reading agreed that this check had been wrong. It found the change for seed 4606 too wide: it also drops
quorum-sized wipes in which a gateway holds the certificate and P2 must hold.

## Wipes of a whole quorum

The seeds wipe up to all satellites again. The simulator records each satellite's lock and view when it loses its disk, and
counts those that a readmission lets vote from below them, as the documented assumption of P2 does. Only if more than f do,
and the first violation is of P2, is the seed reported as outside the fault model: it is listed, and does not count as passed.

Of the first 10,000 seeds, 863 wipe three or more satellites. 860 passed, and 4606, 5724 and 9580 left the fault model.
Before, those seeds could not occur, but neither could the
hundreds in which a gateway's certificate is the only thing that protects a final block.

## Two checks that lacked a drawn fault

Seed 5352 later ended its burn as `effect-unknown` instead of `missed`: a forged time can also place the gate's boot after the
command's time. Forged times from every gateway now explain both outcomes.

In seed 3912 a cancelled burn ran although a pass lay between. The option that hides a fork's branch from all gateways also
applies to an attack by two twins, so no gateway could reach a validator that held the cancellation. The observer did not
know of that partition. Removing it from the seeds would have weakened them, so the simulator now reports it to the observer.
The first version discarded every pass during the partition; an independent reading narrowed it to what the center logged meanwhile.

## 10,000 seeds with the fast path, the planner and the shipped validator and client

Eight failed at 6de5f09, and the same three as before left the fault model.

| Seeds | Cause | Change |
|---|---|---|
| 3912, 7938, 5352 | The two checks above | |
| 550, 5310 | The client correctly returned `UnknownResult` for a replaced epoch without a quorum. The simulated operator did not repeat the command, because it counted twins and the other side of a partition as reachable | It counts the validators that serve its client |
| 8834 | The only gateway that the target had ever heard forged the time; the fleet's honest one had had no pass with it | A forged time explains a missed burn if it comes from every gateway that the target has heard |
| 8667, 9225 | Nodes held different plan changes | See [plan changes](plan-changes.md) |

An independent reading accepted both changes. It noted that the check for 8834 counts any pass of a Byzantine gateway, whether or not a forged
briefing arrived, and that a lone gateway outvotes both the clock of the satellite and its honest neighbors. Letting those outvote it has not been tried.
