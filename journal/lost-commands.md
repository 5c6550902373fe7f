# Accepted commands that were lost or late

Problem: 17 of 10,020 [seeds](seed-excuses.md) missed, refused or delayed a command that could have run, and a review found two more
avoidable cases. Logging each briefing and each decision of the target's gate gave the causes. Options marked "on paper" were not built.

| Cause | Seeds |
|---|---|
| A fork voided the receipt of a routine command on board | 2901, 5821, 6056, 6779, 6820, 8085, 8349, 8558, 9055 |
| A bit flip destroyed the only copy of an image | 5592, 6033, 10011 |
| A neighbor's old report blocked the correction of the clock | 3313 |
| A rejoin stopped a command that operators had confirmed | 4178 |
| The harness derived a predecessor's identifier from the successor's incarnation | 5752, 9086, 9775 |

## A fork

The gate verified the whole bundle again at each change of the registry and before the start. Three of the misses were this too: a witnessed
block showed the fork, and the gate waited until the time had passed.

| Option | Result |
|---|---|
| Replace the receipt with the root-final proof, which validators send after a fork | The first plan, and a wrong guess. In 2901 the gateway got that proof 2,208 s after the command's time. In 6056 no pass followed it in time, and in 6779 none was sent |
| Send that proof for every waiting routine command | On paper: a second uplink for each, and no help for an undecided tail |
| Refuse only at an index beyond the closed log | On paper: a losing branch has lower indexes too, so operators could rely on neither result |
| Check the receipt once, on arrival | Chosen. The same receipt would have run the command at once, no validator can forge its operator's signature, and its first outcome logs it again |

The cost: an orphaned routine command that is on board now runs. Its report reads `accepted`, and any operator can cancel it.

## A step of the clock

In 3313 the satellite, a neighbor and the only gateway stepped back by 1,419 s together. After the correction, the gateway's report and the
neighbor's old one tied, and the gate's wrong time broke the tie.

| Option | Result |
|---|---|
| Let the stepped clock break the tie | On paper: two old reports still win, and one neighbor with the same faulty source moves the time against another |
| Follow toward the gateways' median | On paper: a hacked gateway that is a year ahead confirms every step forward |
| Follow if more gateways confirm the new time than the old | Chosen. It replaces the rule that no step leaves a time on which all gateways agree |

The model check then found a longer case with a neighbor alone. It is a true limit: a step that the neighbor shares can begin an error or end one.

## A rejoin

A satellite that rejoins started only recovery commands, but still took a confirmation and answered `accepted`. Now a rejoin stops acceptances, and
no accepted command. A wiped satellite has the registry of genesis, so it takes a confirmation only for a command that it held before the rejoin began.

## Images

Every record had three copies, and an image one. The digest detects a flip, but the next pass may come too late.

| Option | Result |
|---|---|
| Try each bit of the damaged chunk | On paper: 32,768 hashes, and no help against two flips or a bad sector |
| Two copies in one file | On paper: 10e8ad4 could not read it after a fallback |
| A second record under a derived name, merged chunk by chunk at the start | Chosen. 10e8ad4 reads it as the same image, and never deletes it |

Wrong guess: that the repair could wait for the next periodic write. Seed 5592 flips four bits in 446 s, and passed only once the start wrote it.

## A cancellation without authority

A peer that lacks a command cannot judge its cancellation, and briefs it as cancelled. The gate could judge the copy that it had, but did not know
whether the peer had another.

| Option | Result |
|---|---|
| The peer briefs again once it has sent the copy | On paper: sent is not admitted. A valid copy that the target's quota refuses would release the burn |
| The target sends its command to the peer | On paper: not in a one-way pass, and carriers drop accepted commands |
| The briefing names each copy after its command | Chosen. 10e8ad4 ignores tags that it does not know, so the message is unchanged |

Over 256 such copies for one satellite do not fit in a briefing. The burn then waits for a peer that holds it.

## Two copies of a command

Two approvers can sign at the same time. Couriers kept the first copy, so revoking its approver ended the order.

| Option | Result |
|---|---|
| Delay `unauthorized` until another copy could have arrived | On paper: every revocation is reported a pass later, and a burn in between is missed |
| A tag per set of signers, as for cancellations | On paper: 10e8ad4 lists only the order's tag, and would get every open command in every pass |
| That tag only while a node holds several copies | Chosen. A single copy costs nothing more |

The gate replaces a pending copy by the same rule for all orders: the new one must have more authority. Who may cancel is still judged by the copy
that arrived first. Otherwise any operator could gain that right by adding a signature.

## A missing image is no stage

A load whose image no gateway has stays `accepted`. A stage follows from logged entries and the clock, so filters, audits and offline proofs agree on it.
That gateways lack an image is their unsigned word of the moment, and the satellite may have all of it. It is therefore shown beside the stage.

## A smaller gate

The gate had 1,202 lines at 10e8ad4, 1,357 with the counter, witnessed proofs and these fixes, and now has 1,201. Without comments and blank lines it has
932, against 944 at 10e8ad4, and the same number of bytes.

| Before | Now |
|---|---|
| Six functions moved a record and reported it | One, in which the outcome determines the stage |
| A timer and a comparison both scheduled the write of the time | The comparison |
| `running_command` repeated the started record | The record |
| Two maps of briefings and a flag for one-way passes | One map. The newest list of cancellations now counts at once |
| A flag forbade decisions before the first write | The constructor returns that write |
| Authorization was checked at a change of the registry, and before the start | At the change |
| An unseen target had its own rule for `effect-unknown` | The rule of every refusal |

The list of past executions and the pending first write moved to the satellite node, as a field each. Two further cuts were rejected on paper. Taking
every acceptance as a release would not hold a command again when a gateway reveals a slow clock. Not waiting for returned outcomes would remove the last
defense against a counter that is restored with its disk.
