# The command line misstated a confirmation and an unsigned packet

**Found by** independent testers (models); tests on real processes confirmed both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `confirm --wait` failed although another confirmation had released the command, and it had run | Only the request's own stage decided | If the command has ended, its report is the result | `report_execution_to_operator_who_awaits_a_redundant_confirmation` |
| An unsigned packet's status asked for a second operator | The instruction ignored that it had no signature | It names the owner | `instruct_owner_to_approve_unsigned_packet_first` |

**Cost.** One more lookup after a confirmation that was not applied.
