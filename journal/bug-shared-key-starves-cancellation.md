# A mission gate kept its operator from cancelling a burn

**Found by** an independent tester (a model). With a gate that logged 2,000 packets/s under an operator's key, that operator's cancellations failed for as long as they were retried, and the
burns ran. Python failed from 300 packets/s.

**Cause.** A key has one sequence of numbers. The gate signs the next one as soon as it has a receipt. Another process needs a lookup first, and always finds its number taken.

| Option | Why not |
|---|---|
| A sequence per stream | Changes the leaf, the storage index and every proof of absence. |
| The gate pauses now and then | It cannot know that anyone waits, so every digest would pay. |
| The loser signs a later number | Needed in three clients, and leaves a valid submission that can be logged much later. |
| Forbid telemetry under a person's key | Breaks the documented configuration, and not other programs that share a key. |

**Fix.** A validator that answers a command or an operation with a used sequence number forwards it to its peers. Each then holds back the key's other submissions until that
entry is committed, or for 2 s. The loser's next attempt finds a number that stays free. A peer verifies the signature first, and ignores an entry that is committed or has had its
reservation, so a faulty validator gains nothing from a replay.

**A wrong guess.** The first version held back only digests and actions, and ended at any command of the key. A second tester starved a cancellation with 200 telecommands/s.
The loser cannot be recognized by its stream, which is new at each attempt, so the reservation names its first entry.

**Cost.** One delay of the key's other submissions per lost command, of at most 2 s. No message or format changes: earlier releases drop a forwarded submission with a used number.

**Tests.** `commit_command_beside_busy_process_at_second_attempt`, `commit_command_beside_process_that_logs_commands`,
`hold_busy_process_once_for_each_lost_command_and_never_for_replay`.
