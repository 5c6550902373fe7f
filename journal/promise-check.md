# An independent check of the promises

## Problem

The scenario observer and the workload checker were written together with the code that they check, share its Merkle
crate, and run on one machine, where SIGKILL keeps unsynced writes. Nothing had tested real power loss, a real network, or
the root tier and the full ground load at once. The recorder and checker were written from the requirements, the docs and
the public interfaces, by a model that wrote none of the product. The rules are in
`docs/testing/promise-check.md`.

## Design

| Question | Options | Choice |
|---|---|---|
| When to judge | online in the client; offline from a record | Offline. A rule can be tightened and applied to an old record, and the recorder cannot excuse anything. |
| Record format | borsh; JSON lines | JSON. It costs 27 bytes per entry (254 MB for 9.4 million), and every finding below was located with `grep` and `jq`. |
| Matching submissions to the log | by (client, sequence); by a hash of unique content | Content. The library assigns sequence numbers and may sign a submission again under a new one, which is how a duplicate would arise. |
| Comparing 42 stores | copy all (17 GB, not tried); read each through the API; fingerprints | One store per center, and from the others a size and root, hashed on their own machine. `workload run --cluster` reads each replica through the API, and did not finish 3 saturated centers within 60 s. |
| Proving that rules can fail | hand-built histories; corrupting a real run | Corruption. The test also fails if a rule has no corruption. |

Checking 56 million entries takes 19 s on 8 cores, and 115 million take 34 s.

## Runs

Runs 1 to 9 used 60 virtual machines, run 10 used 32, runs 11 and 12 used 59, and run 13 one.

| Run | Commit | Entries | Result |
|---|---|---|---|
| 1: all faults; the fork failed (below) | `7c702a3` | 56.1 million | Nothing lost, repeated, reordered or wrongly executed. Findings 2 to 4. |
| 2: fork and recovery only | `be4b209` | 18.8 million, 533,418 orphaned | The checker passed it. Reading its counts gave finding 1. |
| 3: 600,000 entries/s per center | `be4b209` | 115.0 million | No violation |
| 4: three validators replaced, `close-epoch` | `a3d2b00` | 0.25 million | Finding 2 did not recur; only reads were inspected |
| 5: the faults of run 1, with a real fork | `ac14a1c` | 55.9 million, 569,272 orphaned | No violation. All 818 orphaned reads had a proof. |
| 6: other victims and order, `propose_early` in two centers | `32725c8` | 59.4 million, 618,051 orphaned | `subscription-matches-log` violated; see [Run 6](#run-6-a-subscription-that-was-not-rewound) |
| 7: the faults of run 6, after the fix | `45b89ec` | 59.5 million, 578,120 orphaned | No violation; see [Run 7](#run-7-the-rewind-after-the-fix) |
| 8: the faults of run 7, after the change to write-ahead log preallocation | `75f0cd0` | 59.4 million, 626,926 orphaned | `everything-settles` violated; see [Run 8](#run-8-a-subscription-that-stalled-after-its-rewind) |
| 9: the faults of run 8, after the fix | `970223c` | 59.5 million, 633,726 orphaned | No violation; see [Run 9](#run-9-the-first-batch-after-the-rewind) |
| 10: outcome chains, holds and lost satellite disks | `6f235f5` | 12.0 million | `outcome-is-logged` violated by a documented limit; see [Run 10](#run-10-lost-satellite-disks) |
| 11: fast path, dissemination, a destroyed center, Byzantine nodes | `1fd9176` | 50.6 million | `everything-settles` violated; see [Run 11](#run-11-a-revoked-key-that-never-got-a-result) |
| 12: the faults of run 11, after the fix | `6de5f09` | 50.6 million | No violation; see [Run 12](#run-12-the-same-faults-after-the-fix) |
| 13: from data written by `05a83c2`, without faults | `478c4f9` | 0.4 million | No violation after a clean stop; see [Run 13](#run-13-an-upgrade) |

## Findings

1. **An acknowledged, orphaned entry read as "no such entry"**, once in about 700 reads, 129 s after the ruling. After a
   recovery only the 2 honest validators of a branch hold its orphans. The other 5 are a quorum, and the client believed
   them whenever they answered first. The client now asks every validator if the log has forked or closed.
2. **Entries above the anchor of a closed epoch stayed `Pending` for good**, in 13 of 13 final reads. The four surviving
   validators had the entries but no receipt that covered them. Two had restarted, and a receipt was stored only after
   consensus stopped. The other two had not. They had been dialed by two processes for each of three keys, and may have
   followed by catch-up, which yields no receipt; that is a guess. The client now reports such an entry as orphaned on
   the strength of the head alone.
3. **Submitters reached the new epoch 10.3 s after it opened**, because they spent one request timeout looking for their
   last submissions among validators that had no quorum. With evidence of a fork they move at once. Without
   it, nothing proves that the old quorum is dead, so a submission can only end as unknown, and is never signed again. A
   shorter timeout would do that to slow planned changes too. Instead the wait before the change now counts toward the
   timeout, and one lookup of 1 s confirms the outage: 1.6 and 1.8 s to the first receipt instead of 10.5 s, and 0.3 s with `close-epoch`
   (`leave_epoch_without_quorum_and_replay_nothing`).
4. **Replacing validators without evidence leaves the old epoch `closing` for good**, and its subscriptions with it. The
   runbook now says to add `close-epoch`.

Finding 1 was rare, so one run without it is weak evidence; the client's own test is the stronger. Run 5 had evidence of a
fork, and so did not take the paths of findings 2 to 4. Finding 3 was retested on one machine only.

In runs 2 and 5 the forked center's recorder used its whole settle timeout, although every rule held. The likely cause is a
routine command that waits for an orphaned predecessor until its window ends; this was not confirmed.

## Run 6: a subscription that was not rewound

The run followed pipelined catch-up, block filling, `propose_early`, `contested` answers on a losing branch, the faster exit
from a dead epoch, and changes to the state store and the allocator. The checker was that of run 5. It ran once, and no rule
or declared outage was changed afterwards.

`subscription-matches-log` failed for 499 batches, all of the recorder on the losing branch. The branches diverge at index
4,771,943.

| Time | In that recorder's session |
|---|---|
| 278.5 s | The last batch, ending at 5,372,485 with `root_final_size` 4,731,648. The session has evidence of the fork. |
| 278.9 s | A head anchors the winner at 4,973,568, which contradicts returned entries. The epoch is still `open`. |
| 279.4 s | The first read returns `orphaned`. |
| 295.3 s | The anchor passes the subscription's position. |
| 297.2 s | The recorder exits without a rewind: every entry has a ruling, and the subscription is past them. |
| 306.2 s | The root closes the epoch. The other recorder's subscription, past the final anchor, is rewound at 310.0 s. |

Two causes meet:

- **The client rewinds late.** `Subscription::leave_closed_epoch` returns at once while the epoch is active. The only other
  rewind needs a batch of the winner at the subscription's position, and in a forked log there is none above the anchor.
  So for 18 s, or 3 mission hours, one session read entries as `orphaned` that its subscription had not withdrawn. Why
  no batch came in the last 1.9 s is unknown, since the recorder discards subscription errors. The other subscription's
  3.8 s suggest a poll in progress, during which the head is not examined.
- **The recorder does not wait for the rewind.** `wait_until_settled` accepts a position on the losing branch. By the code
  the rewind would have come after 306.2 s; this was not observed. In run 5 that recorder ran for 82 s, past the closing.

`subscription.rs` is the same in both runs. The options are to rewind as soon as an anchor contradicts returned entries, or
to document that the rewind can wait for the closing and keep the recorder running until then.

The change to losing-branch reads shows: none was `unavailable`, against 156 in run 5. The replacement of the destroyed
machine lost power within 0.1 s of its start, before its catch-up and not during it as planned. The fork had evidence, so
the exit from a dead epoch without evidence is still untested on many machines.

## Run 7: the rewind after the fix

| Option for the finding of run 6 | Result |
|---|---|
| Document the delay, and keep the recorder running until the closing | Not taken. For hours a client would read entries as `orphaned` that its subscription had not withdrawn. |
| Rewind on evidence of a fork | Written first and dropped. Evidence does not say which branch loses, so the HTTP stream would call winning entries orphaned. |
| Rewind on a proven contradiction | Taken. `compare_with_anchor` fetches a prefix proof between the anchor and the returned entries from any validator, and a new anchor interrupts a poll. |

The recorder, the checker, the load and the kinds of declared outage were those of run 6. It ran once, and no rule was
violated. The schedule of run 6 had not been saved, and was rebuilt from its logs; they do not show which site lost its
outgoing traffic, or how the two centers were split 3 to 4. Other validators led at the start, so the victims were chosen
by role. Steps after 140 s ran up to 6 s later.

| Time | In the session of the losing branch's recorder |
|---|---|
| 283.94 s | The last batch of the losing branch, ending at 5,424,414 with `root_final_size` 4,086,272 |
| 283.98 s | A head anchors the winner at 4,982,959. The branches diverge at about 4,849,614. The epoch is still `open`. |
| 284.01 s | Rewound to 4,086,272, 30 ms after that head was recorded |
| 284.11 s | The first batch after the rewind |
| 285.33 s | The first read returns `orphaned`. |
| 309.63 s | The root closes the epoch. Only now is the winning branch's subscriber rewound, since it is past the final anchor. |

The rewind goes to the last index known to be root-final, not to the divergence. It withdrew 1,338,142 entries, of which
about 763,000 are common to both branches; hence "may have lost" in the error and in the HTTP event.

The run exercised only an anchor shorter than the returned entries; the client's test covers the other two cases. By the
code, a subscriber below the final anchor is not rewound while no validator with the winner answers, even after the closing.

The winning branch, with exactly 5 validators, once went 1.3 s without a receipt: it left a running leader for an unknown
reason, and the next two leaders were behind the partition. The forked center's recorder again used its whole settle timeout.

## Run 8: a subscription that stalled after its rewind

The recorder, the checker, the load and the declared outages were those of run 7. Steps ran up to 6 s later. Another
validator led the forked center, so the full disks hit two leaders and the clock skew one. It ran once, and no rule or
declared outage was changed afterwards. `everything-settles` failed once, for the recorder on the losing branch.

| Time | In that recorder's session |
|---|---|
| 287.18 s | The last batch of the losing branch, ending at 5,514,858. The last acknowledged index is 5,514,808. |
| 287.22 s | Rewound to 4,397,568. The winner is anchored at 5,192,192, and the branches diverge at 4,918,289. |
| 302.70 s | The anchor reaches 5,552,384, so the last entry has a ruling. The recorder begins its final reads. |
| 303.09 s | The first batch after the rewind, 15.9 s later |
| 305.53 s | The recorder exits, with the subscription at 4,921,856 and advancing by about 200,000 entries/s. |

Two causes meet, and neither involves the write-ahead log:

- **The subscription stalls below the anchor.** Run 7's record has such a stall too, unnoticed then: 19.9 s, from 284.9 to
  304.8 s. The cause is not confirmed, since the recorder discards subscription errors. By the code, the 5 validators of the
  losing branch refuse with `Unavailable` and are a quorum for `find_agreed_refusal`. `poll_entries` does not set
  `asks_all`, so a query that starts with those 5 ends before it reaches a winning validator, and so does each retry.
- **The recorder ignores a rewind when it decides to exit.** `follow_log` updates `subscription_position` only after a
  batch, so `wait_until_settled` saw the position from before the rewind. In run 7 a batch had followed the rewind before
  the stall, and the recorder waited. At the observed rate the subscription was 3 s from satisfying the rule.

Correcting only the recorder would hide the stall, because no rule bounds the time between batches.

The recorders of the forked center and of one other center used their whole settle timeout; in run 7 three did.

## Run 9: the first batch after the rewind

The client now asks every validator for an anchored entry, and the recorder moves its position back on a rewind, which can
only delay its exit; the checker, the load and the kinds of declared outage were those of run 8, and the single run violated
no rule. Since the recorder's change alone could hide the stall, the losing branch's record was measured too: the first
batch came 0.21 s after the rewind instead of 15.9 s, and the subscription reached the anchor within 1.5 s. It later
waited up to 4.2 s for the next anchor, 26 s for the new epoch, and up to 1.8 s below the anchor just after the recovery
had stopped the twins and restarted five validators; no rule bounds such gaps, so the regression test of the stall is
`read_anchored_entry_from_the_last_validator_that_holds_it`.

Measured on 60 virtual machines: 2 cores for each of 42 validators and 6 gateways, 4 for each
recorder, and 31 satellites on 4 machines. Round trips take 80 ms between the six sites and 2.8 ms within one. The network
is tunneled, which takes about half a core of each validator's machine. Mission time runs at 600, and space links lose 2%.

One run of 500 s on commit `970223c`, with `propose_early` in two centers, the forked one among them: **all 34 rules
of that commit hold**. No entry was lost, repeated or reordered.

The subscriber on the losing branch of the fork was rewound with the first anchor that contradicts it, 24 s before the
root closed the epoch. The rewind withdrew 615,294 entries, back to the last one that it knew to be root-final, and the
next batch came 0.21 s later. A forked log yields no batch above its anchor, so that subscriber then waited up to 4.2 s for
each anchor, and 26 s for the new epoch. The subscriber on the winning branch was above the anchor, and had no batch for 53 s.

Power loss drops unsynced writes. The execution and event logs were on a file system that keeps them.

| At | Fault | Longest time without a receipt |
|---|---|---|
| 11 s | A center split 3 to 4, for 8 s | 8.0 s |
| 28 s | For 37 s, full disks on two leaders, another validator, a gateway and 8 satellites | 560 ms |
| 33 s | For 32 s, clocks of a leader at −60 s, of three more validators at +60, +60 and +10 s, of a gateway at −2 s, and of 7 satellites at +2 s | 478 ms |
| 75 s | 16 satellites off for 78 s, or 13 mission hours. None of 126 hazardous commands from that period ran before its end. | under 200 ms |
| 81 s | A leader's machine destroyed. Its empty replacement fetches 2.9 million entries in 3.0 s, while the next leader loses power. | 207 ms |
| 166 s | Power loss of nine validators of two centers in turn, 4 to 5 s each; eight were leaders | 210 ms |
| 212 s | Power loss of a leader, its successor and two gateways, for 20 s | 410 ms |
| 245 s | A center stopped to copy three disks; those validators then run twice, behind a partition, for 31 s | 10.4 s while stopped, then 245 ms |
| 286 s | The partition ends. The root closes the epoch 25 s after the evidence; new keys and `replace-validators` from 306 s | 51 s; the other centers under 200 ms |
| 372 s | Three sites cut off from the other three, for 22 s; one site's outgoing traffic, for 10 s; one site from everything, for 12 s | under 200 ms |
| 377 s | Power loss of 8 satellites; one returns with an empty disk | under 200 ms |
| 421 s | Power loss of a whole center, for 8 s | 8.1 s |
| 446 s | That center split 3 to 4, for 8 s | 8.2 s |
| 475 s | Power loss of three centers and all 31 satellites, for 11 to 14 s | 14.1 s |

| Checked | Count |
|---|---|
| Acknowledged entries | 58,816,334 root-final; 633,726 orphaned by the fork |
| Entries without a receipt | 1,251,608 refused and in no log; 3,325 with an unknown result |
| Retries | 10,953 |
| Reads with a proof | 51,215 root-final, 38,129 ground-final, 400 contested, 1,188 orphaned |
| Reads without one | none `unavailable`; 3 without an answer |
| Subscription batches | 114,587 equal to the final log; both subscribers of the forked center were rewound once |
| Executions | 779 hazardous, 394 routine. None of 203 unapproved commands ran, nor any of 13 orphaned hazardous ones. |
| Root blocks | 916 |

## Run 10: lost satellite disks

One run of 200 s with the nodes of commit `6f235f5`: three centers and 31 satellites on 32 virtual machines, otherwise as
in run 9. Validators, gateways and satellites lost power, were paused and were partitioned. Five satellites were killed at the
moment of an execution: three returned with an old disk, and two with an empty one.

| Checked | Result |
|---|---|
| Acknowledged entries | 11,958,549, all root-final; none lost, repeated or reordered |
| Times over 200 ms without a receipt | 5.7 s, twice, for a center's power loss of 5 s; 7.4 s for a split of 7 s |
| Executions | 663, none twice. 658 are root-final as `executed`, and the 5 interrupted ones as `wrong-incarnation` |
| Held commands | 167, all confirmed |
| History proofs of the 31 satellites | list all 663; the 5 lie in named gaps. Only the 3 satellites that never restarted read as complete |
| Violations | `outcome-is-logged`, for the 3 executions whose link was [lost with the newer disk](../docs/protocol/outcomes.md#limits) |

| The recorder or checker had fallen behind the product | Change |
|---|---|
| Every retry was refused as a conflict, because submitters now salt their signatures | It repeats the signature, through `Submitter::sign_submission` |
| All 201 timed commands of an earlier run were `missed`, so no chained command ran | Half get a long tolerance, and the checker enforces the tolerance |
| Nobody answered a `held` command | It confirms them; cancelling all would leave the release untested |
| A wiped satellite was excused from having any outcome | The new rule `outcome-is-root-final` excuses nobody |

| At | Fault |
|---|---|
| 5 to 53 s | Power loss of two validators and a gateway; pauses of a validator and a gateway, 5 to 10 s each |
| 56 s; 80 s | 8 satellites lose power for 10 s; 8 others are paused for 12 s |
| 60, 99 and 151 s | A satellite starts from its disk of 25 s, which is 6, 12 and 21 mission hours old |
| 70 s | A center split 3 to 4, for 7 s |
| 80 and 88 s | A satellite starts from an empty disk |
| 95 s; 113 s | A site loses the WAN for 15 s; a gateway and 7 satellites are cut off for 12 s |
| 128 and 182 s | Power loss of a whole center, for 5 s |
| 140 s | 15 satellites can only receive for 9 s, and then lose power for 10 s |
| 165 s | A site is cut off for 10 s, and its gateway loses power |

Each of the five satellites was killed as soon as its execution log grew, so that the link could not leave it. The checker
ran once, with the two wiped satellites and the root outage declared. It reported the three restored satellites'
executions under `outcome-is-logged`. No design can log a result that existed only on a lost disk; rule and declaration
were left as they were. All five satellites rejoined with a new incarnation and reported the command as
`wrong-incarnation`. So did 68 commands that never ran. No restored satellite held a command, so the recorder's
cancellation of a hold was not exercised.

A script compared each `executions.jsonl` with `command history --proof`. Every execution was listed, and `orbital verify`
gave the same text and exit status for all 31 files. It also found a defect: one restore was shown as up to 15 overlapping
`branch` periods, some of them equal, because the links of two branches alternate in chain order. They are now merged
(`report_one_period_for_two_long_branches`).

## Run 11: a revoked key that never got a result

The run followed the rewrite of the validator and the client as state machines, dissemination, the fast path, pass budgets
and plan changes. Six centers took 20,000 entries/s each for 420 s, on 59 virtual machines: 2 cores per validator and
gateway, 4 per recorder with its HTTP server and mission gate, and 31 satellites on 4 machines. Three sites were 80 ms apart on
a tunneled network. Mission time ran at 600, and space links lost 2%. Six validators of center 1004 had archives, and retained nothing.

| At | Fault |
|---|---|
| 10 s | Center 1001 split 3 to 4, for 7 s |
| 20 to 200 s | Two Byzantine satellites |
| 30 to 60 s | One slow validator in each of four centers: 50 ms of delay, 100 disk operations per second, 5% loss, 16 busy processes |
| 30 to 120 s | Two validators of 1003 equivocate, censor and lie |
| 35 s; 40 s | A planner cancels 24 passes; governance adds a principal, revokes one of the load's 16 keys and changes the hazard table |
| 45 to 67 s | Pauses of a validator, a gateway and a satellite |
| 60 to 170 s | Five satellites are killed at an execution. Three return with their disk of 25 s, and two with an empty one |
| 65 to 90 s | Clocks of three validators at +60, −60 and −60 s, of a gateway at −2 s, and of 8 satellites at +12 s, or 2 mission hours |
| 70 to 215 s | An old and an empty disk, each for a validator and for a gateway |
| 75 to 113 s | 20 bit flips on a validator, and 3 on each of two satellites; then each restarts |
| 100 to 150 s | A Byzantine gateway. Power loss of three validators of 1001, two at a time, and of all of 1002 for 5 s |
| 140 s | A second recorder offers 1001 two million entries/s, for 8 s |
| 161 s | 1006 loses power, disks and keys. It is rebuilt from its mirror as documented |
| 220 s; 345 s | One site's outgoing traffic is lost for 10 s; another site is cut off for 15 s |
| 240 to 280 s | Power loss of 16 satellites |
| 285 s | Governance rekeys a satellite, a gateway and two validators of 1003 |
| 290 s | 1005 stops for 6 s, and runs as two branches with three twins for 16 s. `replace-validators` follows at 315 s |
| 390 s | Power loss of two centers and all satellites, for 10 s |

| Checked | Run 11 | Run 12 |
|---|---|---|
| Rules that held | 44 of 45 | 48 of 48 |
| Acknowledged entries, root-final | 50,366,060 | 50,426,724 |
| ...orphaned or lost, by the fork and the destruction | 185,457 | 209,798 |
| ...of those, lost with the destroyed center | 1,707 | 2,959 |
| Reads; of those over HTTP | 150,528; 60,029 | 141,848; 55,940 |
| Reads under a fast certificate | not counted | 100,728 |
| Searches; packets through mission gates | 57,381; 125,933 | 53,190; 125,923 |
| Packets of the forked and the destroyed center whose digest is in no log; in two | 4; 4 | 8; 12 |
| Executions, none twice | 673 | 796 |
| Longest time without a receipt, outside a center's own outages | 246 ms | at most 500 ms |
| Time without a receipt for the split of 7 s; the destruction; the fork | 7.1; 52; 41 s | 9.1; 54; 42 s |

**The defect.** The revoked key's submissions got no result, at three centers for all the remaining 550 s, and at the others
until a change of epoch. When all seven validators refused its handshake, the submitter ran a query to judge the refusals.
Queries use the session's connections, which another key had authenticated, so the query succeeded and the submitter
concluded that the center was unreachable. The existing tests of revocation use one key per session. The submitter now counts the
refusals itself (`end_submissions_of_revoked_key_that_shares_its_session`).

Those three recorders spent their settle timeout on that key, and so confirmed no held command. That explains the ten
violations that the report showed, of 126; the others were not listed.

## Run 12: the same faults after the fix

It ran once, with three more rules. The revoked key was refused at all six centers within 5 s of the start of the drafting.

The five disk losses were declared with an empty period, so that they excused no missing result, and `outcome-is-logged`
held all the same. The default flight software recalls executions from its log, which was on another file system. Flight
software that recalls nothing was not tested. Why 1001 needed 2 s more than its split is unknown.

Neither run had a hacked center, a full disk or a failed `fsync`. Neither added or retired a satellite, added a center, readmitted
satellites, released a fast lock, or replaced the base plan, the dictionary, the parameters or the governance keys. Victims were chosen by
number, so not each was a leader.

## Run 13: an upgrade

`05a83c2` created 7 satellites and 2 centers, and logged about 80 entries per center until the first was root-final. The new
binary took over the directories, and governance enabled the fast path under 2,000 entries/s per center, for 100 s. The old proof
file verified, 76 commands ran, and 4,141 reads had a fast certificate. No command had run before the upgrade.

The first check reported `subscription-matches-log` for the log's last entry. `cluster down` kills the nodes, and the checker does
not read write-ahead logs. After a restart the center served that entry, and after SIGTERM the same records passed.

## Runs 14 and 15: the fixed schedule

Earlier runs used throwaway scripts. `tools/promise_check` now holds the schedule. A coordinator was not built: it would need a command
channel to each machine, and would itself suffer the partitions. With a common start time, and keys and plans derived from it,
the machines need no messages. The checker gained 16 rules, and two rules no longer skip a forked log.

Each run had 23 virtual machines with 76 cores, two sites 80 ms apart, 31 satellites, speed 600, and 20,000 entries/s offered per center.
The product was `77fc0fd0` less ten minutes of commits, and Python's native module was an hour older. Three validators shared 3 cores, which saturated them:
the median receipt took 95 to 360 ms. Each ran once.

| | Run 14 | Run 15 |
|---|---|---|
| Faults | The whole schedule with `withheld-anchor`; a real power loss of 16 machines, two partitions, a slow link and disk | The upgrade from 10e8ad4; then `governance`, `retention`, `backup`, `restart`, `clock`, the three disk faults, Byzantine satellites and the destroyed center |
| Evaluated rules that held | 51 of 63 | 57 of 59 |
| Stored entries | 36.7 million | 35.2 million |
| Lost with the destroyed center | 4,474 | 3,243 |
| Executions, none twice | 539, 2 on a private receipt | 549 |
| Signed `cancelled`, none of which ran | 169 | 154 |
| Timed commands on board; missed, each with a declared cause | 142; 10 | 128; 7 |
| Forwarded digests, all logged | 420,154 | 344,984, all root-final |
| Undecided tails | 0 | 0 |

| Violation | Cause | State |
|---|---|---|
| Both runs: once `close-epoch` of the rebuilt center was in effect, some reads timed out for 123 and 94 s, also of root-final entries that the mirror held | **Product.** All seven new validators answered that they were catching up, and no mirror answered. The likely cause: the client's `probe_validators` counts any validator that answers as serving a closed log | The probe now reads the closed log. A mock test fails without that; the run was not repeated |
| A command with a receipt was reported as "not logged", 9 times | **Product.** Its log was under the withheld anchor, so the truth was "unavailable". The client dropped each entry that was named but unavailable | The lookup now fails as unavailable. A mock test fails without that; the run was not repeated |
| Seven more rules and the audits of center 1004, which accepted nothing for 230 s | The strategy `flood` anchors an invented tree. I took it for a flood of valid data, and planned no recovery | The step is optional until it has one |
| None, but `forwarded-is-root-final` and `durable-is-root-final` passed for digests under that anchor | Checker: it compared only the index with the anchor's size | They now need an anchor of the stored tree |
| 8 HTTP writes at two centers | Checker: `relog` had copied the orphans, as documented | One such copy is allowed |
| 24 of `forwarded-is-logged`; the 10 that the report lists were in flight at the power loss, and are twice in one log | Checker: the gate left the center and returned without logging elsewhere | Allowed within 4 s of the start of an outage |
| Python's subscription lacked its last entries | The recorder exited while it was catching up | It waits |
| Commands without an outcome, and three unfinished recorders. Of the 10 listed, 9 concern center 1004 and one a command to the retired satellite | The recorders waited for those outcomes until their timeout | They command only the satellites of genesis |

These changes were tested only by the corruption test. No run of the whole schedule has passed yet.

On one machine with 8 cores and 16 satellites, the load average was 270 to 420 at only 300 entries/s per center. A satellite there was starved for
2.8 s between releasing and starting a command, and rightly missed it. Its `missed` carried the time of the release, which was still within the
tolerance. On another overloaded machine a plan of 54 kB took 10 to 16 passes, and software loads waited behind it. I suspected the pass budget, but in run 14
the plan reached the first dozen satellites within 9 s, and the last after 44 s.

## Runs 16 and 17: one machine

The step `hacked-center` has the strategy `flood` again, and ends with new keys and `close-epoch`. The recorders command every member again. Both runs used
`--single-machine` on 8 cores that compilers also saturated, with two-phase finality, and neither has a verdict.

Run 16, at full speed and 100 entries/s, was stopped: at a load average of 450 to 620, its first operation took 284 s. In run 17, at half speed, it took 28 s. But the
replacement of center 1006 took 300 s, the readmission could not be drafted because a gateway gave no report, and so the root never resumed and no recorder finished.
Whether only the load caused that is unknown.

Run 18 (58cfa788, `--single-machine --finality two-phase`, beside other work at a load average of up to 450) went through every step, and 57 of 61 rules held. Those of
forwarded digests and durable entries were among them. Each violation was at the hacked center:

| Result | Cause | State |
|---|---|---|
| `anchor-matches-log`, `center-accepts` | The driver declared the withheld log from `flood` on, but `hide` already anchors an invented tree, which stops the validators | The declaration starts with `hide` |
| `event-stream-matches-log`, `everything-settles` | A subscription has no gap, so it stops where the anchored entries do not exist, and never reaches the next epoch | [Fixed](bug-subscription-stops-at-unreadable-epoch.md) |
| The audits of that center's validators fail | They correctly report a copy that ends before the anchor | The checker requires exactly that finding |
| The step `growth` fails | A retirement is refused while another operation is pending | The driver drafts it again, as the error says |

None of those recurred in run 19 (333e9094, at a load average of up to 500 and with little free memory). Every step succeeded, and 58 of 61 rules held.

| Result | Cause | State |
|---|---|---|
| `replicas-agree` for the withheld log | Checker: five validators had stopped 4 entries later than the one whose store it reads, so it could not compute their root | It compares them at the last anchor that they hold |
| `everything-settles` for 4 commands to the retired satellite | The rule expected a terminal report, but that satellite can return. The stage was also wrong: `awaiting-approval` | The report must say that the command cannot start, as in the simulator |
| `accepted-is-not-missed`, 3 times | Two satellites decided 7 to 9 s late, within the same 4 s. Overload is likely, and not shown | Open |
| The recorders of the hacked and the forked center did not finish | They were still proving histories, at 20 to 40 s each | Open |

## What each rule accepts

| Promise | Rule | Holds if |
|---|---|---|
| P1 | `acknowledged-is-stored` | each acknowledged submission is in the final log with its index, sequence number, time and content, unless its receipt is of a losing branch |
| | `receipt-matches-log` | each receipt's root is that of the final log at its size, in a forked log until the fork |
| | `receipt-has-quorum` | a sampled receipt has 5 valid signatures of its epoch |
| | `replicas-agree` | every honest validator, wiped ones included, ends with the same log, at least up to the final anchor. Released segments are read from its archive |
| | `log-order`, `client-order` | times never decrease, sequence numbers are consecutive, and a key's submissions are in the order of its calls |
| Mirrors | `mirrors-agree` | each validator of the next two centers holds that log too |
| | `loss-is-bounded` | a destroyed center loses only what it acknowledged in its last 5 s, and nothing that is anchored |
| Audit | `audit-agrees` | each audit computes the checker's roots, and finds the copy intact. Where a hacked center has anchored beyond the end of its log, it must report that, and nothing else |
| | `backup-is-complete` | a backup holds what was acknowledged 5 s before it, and an archive at the end the whole load |
| Governance | `revoked-is-refused` | no center logs a submission of a principal over 10 s after its revocation |
| | `operation-is-taken` | the root takes each root-final operation that has the threshold of signatures, once, and no other |
| | `registry-matches-operations` | the final registry is genesis with those operations applied in the root's order |
| Retry | `stored-once`, `stored-was-sent` | nothing is logged twice, or under a recorder's key without having been sent |
| | `retry-returns-first-result` | a repeated submission gets its first index, and a conflicting one gets none |
| | `rejected-is-absent` | a submission that failed with any error but "result unknown" is in no log |
| P2 | `heads-agree` | all satellites, gateways, sessions and proofs have one hash per height, and headers name it as their parent |
| | `heads-advance` | no session's head goes back, no anchor shrinks, and no closed epoch changes |
| | `anchor-matches-log` | every anchor's root is that of the final log at its size, unless a hacked center has anchored beyond its end |
| | `witnessed-is-kept` | the checkpoint of each witnessed proof is a prefix of the final log, and neither a ruling nor the anchor of a withheld tree orphans a part of it |
| | `tail-is-decided` | the root has ruled on the tail of every closed log. The schedule has no [undecidable case](../docs/guarantees.md#undecided-tails) |
| P3 | `no-receipt-against-root` | no submission is acknowledged at an index on which the session's head had ruled before it was sent |
| | `status-matches-root` | `root-final` is said only of winners, `orphaned` only of losers, and `contested` only in a forked log or an undecided tail |
| | `status-is-current` | a read that starts after the session holds the ruling returns it |
| | `status-never-regresses` | within a session, `root-final` and `orphaned` stay, and `contested` becomes one of them |
| | `fork-is-attributed` | the root closes exactly the forked logs, and names at least 3 culprits and no honest validator |
| P4 | `proof-verifies` | each proof is for the requested leaf, and verifies from genesis |
| | `acknowledged-is-readable` | an acknowledged entry is never called absent, and `unavailable` only in a forked log or, also at the end, under a hacked center's anchor; at the end every sample has a proof, or lies above the anchor of a closed epoch and is reported as orphaned |
| | `answers-are-valid` | the client library discarded no answer of an honest validator as invalid |
| Subscriptions | `subscription-has-no-gap` | batches are adjacent, across epochs too; a rewind happens only in a forked log, above what was root-final; only the unprovable end of a closed, withheld log is reported as unreadable |
| | `subscription-matches-log` | every batch that was not rewound equals the final log |
| HTTP | `search-is-sound` | a search returns the acknowledged entry or nothing |
| | `search-is-complete` | a page that says that it is complete holds the entry, unless that lost. At the end every search finds it |
| | `event-stream-matches-log` | after its rewinds, the stream holds every command entry once and in order, and reports no other range as unreadable |
| | `http-write-is-logged` | a write is logged once, at the returned position, apart from one copy of an orphan under another key, by `relog`; a refused one never, and one with an unknown result at most once |
| | `durable-is-root-final` | each entry that a durable submitter has stored is root-final, also if its center forked or was destroyed |
| Planner | `booked-once` | no station books a pass twice, and neither the stations nor any listed plan have two passes at once on a radio |
| | `planned-is-booked` | a station has accepted each listed pass of the next 6 hours, except those of an added satellite |
| Mission gate | `forwarded-was-sent` | a packet is passed on unchanged, and at most once |
| | `forwarded-is-logged` | its digest is logged; once and in order of arrival, unless the center forked or was destroyed; once per log if it was hacked, or the gate has left it |
| | `forwarded-is-root-final`, `forwarded-is-found` | its digest is root-final, without exception, and a search finds that copy |
| P5 | `center-accepts` | outside its own outages, no center goes 10 s without a receipt, also while the root is down |
| | `no-hazardous-without-quorum` | a hazardous command that is sent during a root outage does not run before the outage ends |
| Commands | `executed-once`, `executed-is-logged` | a command is in the execution logs at most once, and only if a ledger has it. One with a private receipt is root-final at another center |
| | `executed-as-ordered` | target, payload, window, execution time, tolerance and predecessor are those of the order |
| | `executed-is-authorized` | a logged copy has one valid signature, or those of two keys if it is hazardous |
| | `hazardous-is-root-final` | that copy is under the final anchor, and the root had advanced far enough before the execution |
| | `outcome-is-true` | each logged outcome has the target's signature and agrees with its execution log |
| | `outcome-is-logged`, `uplink-is-logged` | each execution has its result in a log, and outside a forked or private log an uplink entry. An unknown effect counts only if a declared disk loss erased the result and a root-final `start` link admits that period |
| | `outcome-is-root-final` | each execution, also on a wiped satellite, has a root-final outcome that says that it ran or may have run |
| | `outcome-is-at-two-centers` | the logs of two centers hold a terminal outcome of each execution |
| | `refusal-has-cause` | `cancelled` has a logged cancellation, `missed` and `expired` follow the deadline, `predecessor-failed` has such a predecessor, `wrong-incarnation` a declared disk loss, and `unauthorized` a forked or destroyed log or a retirement |
| | `cancelled-never-runs` | a command that its target has ever signed as `cancelled`, even on a disk that was then lost, is in no execution log |
| | `accepted-is-not-missed` | a timed command that was on board in time is `missed` only after an old disk, or if no pass followed a clock fault or an outage that lasted over 50 minutes or included its time |
| | `hold-has-cause` | only a satellite with a lost disk or a reset counter holds a command |
| | `report-is-true` | a reported outcome is logged, a terminal report never denies an execution, and a command with a receipt is found and not orphaned unless its log can have orphans |
| History | `history-is-true` | each history proof verifies, and what it lists as executed is in the execution log |
| | `history-is-complete` | each execution of its period is listed, or lies in a period that it names as unproven |
| Recovery | `everything-settles` | every submission has a result and a ruling, every root-final command an outcome or, if its target is retired, a report that it cannot start, and a forked or destroyed center a new epoch |

The rules of P3 and P4 and `event-stream-matches-log` also apply to HTTP and Python, except that `status-is-current` judges only the last ones. A destroyed
log may have orphans and rewinds, as a forked one may.

## Promises without a rule

These have only the tests that their own pages name.

| Source | Promise | Why it has no rule |
|---|---|---|
| Requirements | The wait for root finality, receipts in milliseconds, bytes per pass, no cascade of view changes | They are figures, which scenarios and workloads measure |
| | The system works without a WAN, or without crosslinks | The rules apply, but no run had such a plan |
| `guarantees.md` | When exactly a tail stays undecided | The schedule has no undecidable case, so the rule requires every ruling |
| `http-api.md` | The command and booking routes; tokens, roles and limits; search by anything but a digest; the console | Python writes, reads and subscribes, but issues no command |
| `mission-control.md` | Telecommands are logged once and never approved; TCP; the events that count losses | The recorder has one UDP telemetry port |
| `mirrors.md` | Control copies at third centers; the lag of a mirror that is never needed; a byte crosses the WAN once; `relog` is complete | Only final full copies are hashed |
| `audit.md` | The audit names an altered entry; signed checkpoints; S3 | Only intact copies on local disks are audited |
| `gate.md` | A cancellation that can arrive in time does; the order of commands that are due together; recovery commands | They need the actual contacts, which the simulator's observer has |
| `command-history.md` | Explanations, forecasts and the stages before an outcome | Only outcomes, orphaning, absence and terminal reports are judged |
| `outcomes.md` | A link is kept until it is root-final at two centers | The rule counts two logs, and one root-final copy |
| `governance.md` | Roles; a revocation reaches satellites; the list of commands that an operation voids | No operator is revoked. Readmission and rotation are judged only through the other rules |
| `planner.md`, `plan-changes.md` | Budgets, takeover times, replacement of lost passes; all nodes get the same changes | Nodes do not log their plan, and the rest are figures |
| `monitoring.md` | An unknown value is never shown as a good one | No recorder reads metrics |
| `upgrade.md` | The fallback of a satellite to 10e8ad4 | The schedule only upgrades |
| `dictionary.md`, `campaigns.md` | Encoding, decoding and the approval of a whole campaign | The recorder sends raw packets |
| `links.md` | Encryption, freshness and the pass budget | The recorder does not see frames |

## Mistakes in the test

- **The first checker excused every failed read of a forked log** before the final pass, and so passed finding 1. "Absent"
  is now never excused. `unavailable` still is in a forked log: for 13 s, from the winner's first root-final anchor until
  the ruling and the fetch, the losing branch answered so for its own entries, as documented.
- **Twins with empty disks do not fork.** Catch-up needs 3 validators to attest a root, and their side had 2. Run 1
  therefore tested three dead validators instead, which is how it found 2 to 4. The twins now start from a copy of the disk.
- **A second branch needs its own client.** Without one it stays a prefix of the first, and there is no evidence.
- A restart that did not wait for the killed process to exit met its directory lock, and left a validator down for 110 s.

A second reader (a model) found the first exemptions for the step `hacked-center` too wide: they treated the hacked center's whole epoch like a forked one, and so accepted "not logged" for a command
with a receipt, the very bug that the step had found. They now cover only entries beyond the last provable anchor, from the flood on, and the gate's digests must be once per log.
