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

**Fix.** A validator that answers a command or an operation with a used sequence number forwards it to its peers. Each then holds back the key's other submissions until a
command of that key is committed, or for 2 s. The loser's next attempt finds a number that stays free. A peer verifies the signature first, and ignores a number below that of the
last committed or reserved command, so a faulty validator gains nothing from a replay.

**Cost.** One delay of the key's other submissions per lost command, of at most 2 s. No message or format changes: earlier releases drop a forwarded submission with a used number.

**Tests.** `commit_command_beside_busy_process_at_second_attempt`, `hold_busy_process_once_for_each_lost_command_and_never_for_replay`.
