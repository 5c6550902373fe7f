# The promises of format 4, checked on real processes

An independent tester (a model), who wrote none of the product, listed what the requirements and the manual promise, and checked it from outside.
All results are of commit 51459b37, with the defaults. The machine had 32 cores and was shared, at a load average of 150 to 1,000 with a saturated disk, so no
result here is a timing. **The whole schedule of the [promise check](promise-check.md) has no verdict on this commit.**

## Methods

| Name | Method | Size |
|---|---|---|
| Reproductions | One script for each known fault of earlier releases | 140 |
| History | A separately written recorder and checker. Rust, Python, HTTP and CLI clients, a mission gate and a durable submitter run through kills, pauses, partitions, bit flips, and old and empty disks | 16 satellites, 3 centers, 227 faults, 45,286 entries, 705 commands, 145 executions |
| Commands | The CLI issues, approves, cancels, replaces and selects through random centers under such faults. Each status is compared with the satellites' execution logs | 8 satellites, one of them launched; 3 centers, 122 faults, 362 commands, 1,591 statuses |
| Schedule | `tools/promise_check --single-machine` | [below](#why-one-machine-never-passed) |
| Seeds | `scenario random --seed 371000000 --seed-count 400`: a fork, an equivocating sequencer, `f` faulty satellites and faulty endorsers | 4 to 10 satellites |
| Waits | Each burn with endorsers against the same burn in two phases, simulated | 31 satellites, 8 faults, 144 burns each |

Five reproductions and the history checker assumed interfaces that have changed on purpose, or an idle machine, and were adapted. Two of those five then timed out once more during a disk stall.
An earlier history run, with 31 satellites at twice the speed, reported 523 violations. The sampled ones came from the checker's ignorance of new entry kinds and of ordered command ports, from a writer that it killed
too early, and from a rejoin that outlasted the run. Everything else ran once.

## Promises

| Area | Promise | Checked by | Result |
|---|---|---|---|
| P1 | An acknowledged entry is never lost, repeated or reordered, also through retries and shared keys | History | Held for 9,392 entries |
| P2 | No root block or witnessed checkpoint is reverted | History, seeds | Held |
| P3 | Nothing that contradicts the root reads as final, and losing branches are flagged | Seeds, 11 reproductions with forks or lost centers | Held. The history checker's fork ended without a verdict |
| P4 | Each read has a status and a proof | History | Held for 1,668 reads, 79 under a witnessed header |
| P5 | Without a root quorum the ground accepts entries, and no new burn runs | Reproductions only | No recorded run had a verdict |
| Storage | A validator with an old, empty or damaged disk catches up before it answers, from the snapshots of its log, and audits pass | History | Held |
| Lost center | No root-final entry is lost, and only the last 5 s of ground-final ones | Reproductions, two steps of the schedule | Held; 37 of 98,275 acknowledged entries were lost |
| Archives | Backups restore; any three shards rebuild an archive | Reproductions, for backups | Held. Shards were not checked |
| Clients | Subscriptions have no gap, complete searches and lists omit nothing, and checkpoints are fresh | History | Held |
| Mission gate | Each forwarded packet is logged once and in order; durable entries become root-final | History | Held for 17,147 packets. Command ports were `unordered` |
| Commands | A command runs at most once, inside its tolerance, after its predecessor, and never after a signed refusal | Commands, history | Held for 281 executions |
| | A timed command that is on board a satellite without faults is not missed | Commands | Held, 95 times |
| Cancellation | A command does not run if its cancellation was logged before the approval of its predecessor, at that center | Commands | Held, 36 times; none of 66 `cancelled` commands ran |
| Groups | At most one of a burn, its replacements and its alternatives runs; on a satellite without faults one does; an alternative only if selected | Commands | Held for 69, 17 and 17 groups |
| Sequences | Each member has its own outcome and cancellation | Commands, history | Held |
| Status | It admits each run, has no forecast after one, shows no run that did not occur, and never goes back | Commands, history | Held |
| | Only a released command may have run | History | **Broken**, finding 2 |
| Outcomes | Each execution is logged at two centers, or its period is unproven | History | Held. One of 145 was unproven after a wipe, which the checker still reports, since the flight software's list had survived |
| Launches | A launched satellite takes commands and becomes a voter | Commands | Held |
| Governance | A dead center barely delays a revocation | Schedule | **Broken**, finding 3 |
| Limits | A gateway has at most 64 client connections, and no process exits by itself | Schedule | **Broken**, finding 1 |
| Inputs, planning, services | Files give the right value or an error; plans, bookings, alerts and units | Reproductions | Held |

Of the 140 reproductions, 138 held. One can no longer set up its fork, and one needs an idle machine. One of the 138 failed first and held on a second run: its
server listed a new burn, and 10 s later still named the center as unread. Slow catching up is likely, and not shown.
The upgrade, the console, keys outside the process and staged rollouts were not checked.

## Endorsers

| Claim | Result |
|---|---|
| Every fork is ruled with one honest endorser, `f` Byzantine satellites and equivocating proposers | Held in the seeds, of which 301 reached an undecided tail and 267 a ruling. On real processes, with 7 satellites and a restart of the honest endorser and of every honest satellite, the ruling kept the checkpoint that could be root-final. Ten Byzantine satellites were not tried |
| With every center hacked, nothing root-final is reverted and no orphaned burn runs | Not broken by the seeds, an eighth of which draw that case. A real run in which the honest endorser lost all records had no violation, but no client held a proof of the tail |
| A faulty endorser makes no wait longer than two phases, and an alert names it | No burn of 1,152 was over 60 s later, with an endorser that was down, flapping, partitioned or replaced. The [earlier test's](endorsement-test.md) failures with one center of two down and with `replace-validators` are gone. On real processes the alert named exactly the endorser that was down, slow or partitioned. Their waits say nothing, since disk stalls quadrupled them in both modes. No wait was compared for a slow or lying endorser |

## Findings

| | Trigger | Effect | Cause |
|---|---|---|---|
| 1 | A gateway's thread is slow, and `serve` reads statuses | All seven gateways reached 20,000 descriptors within 5 minutes, and exited. With an `fsync` of 2 s and 40 readers, one gained 20 a second | A connection waits for its permit without a bound, also after its client has closed it |
| 2 | A burn that nobody approved is cancelled, and its target is wiped before that arrives | Its status says that it may have run, and the history proof reports a missing signature, as for an unauthorized burn | The target's `wrong-incarnation` or `effect-unknown` outranks the fact that it was never released |
| 3 | A revocation is drafted while centers are dead or commands are many | It takes 0.8 s normally, 10 s with a killed center, 15 s with a paused one, and 21 s while the revoked operator logs 20,000 orders. Under the schedule, drafts took 47 s to over 200 s, and one of `close-epoch` 11 times its `--timeout` | The scan for open commands has no overall deadline. The suspected endless loop did not reproduce on a small fleet |

## Why one machine never passed

| Cause | How it showed | Change |
|---|---|---|
| The schedule assumed that each procedure ends before the next that needs it | The readmission began while a gateway's new key was pending. It lacked that gateway's report, and the root never resumed | On one machine a step waits for its prerequisites, and the load ends after the last step |
| The driver passed `--timeout=60s` | Each read of a dead center spent it, so one draft took over 450 s | The default timeout, and a repetition if the governing center is down |
| 49 scrubbers read at 4 MiB/s each, past the page cache | The disk was at its limit of 100 MB/s, each `fsync` took seconds, and gateways missed their passes | A machine's validators share 16 MiB/s |
| The last reads follow the recorders' timeout, but the driver allowed a quarter of it for them | "Has not finished" in earlier runs | On one machine it waits twice as long. The recorders' timeout is unchanged |
| Finding 1 | It ended two runs, and a third was stopped for it | In the product |

With those changes and `fsync` disabled, a run of only `empty-disk` and `destroyed-center` held 56 of 57 rules, over 331 executions and 135 `cancelled` commands. The other rule says that a recorder did not
finish: I killed it for lack of time, while it awaited the successor of an orphaned burn, which ends only with its window.

No rule was changed. I first took the stall of the root after a committee change for a protocol fault; it began with the disk's saturation.
