# A mission gate with a replaced key queued telecommands without a report

**Found by** an independent tester (a model).

**Symptom.** The gate only warned on standard error. After a restart with the new key it issued the old packets, which their sender may have sent again by then.

**Cause.** The route retries every error, which is right for digests, so a refused key was an outage without an end. The issuer waited for that route.

**Fix.** While a command waits, the issuer asks whether a center still accepts its key. If the command's center refuses it and no other one accepts it, the command is `command-failed`. Digests stay queued for the new key.

**A regression,** found by another independent tester (a model). The first version believed the first center that answered. During an outage of the gate's own center, one that did not know a new key yet
failed valid commands. `keep_telecommand_while_only_a_center_with_an_old_head_answers` covers it.

**Test.** `report_telecommands_as_failed_after_key_of_gate_is_replaced`.

**Cost.** Two requests for the head per second while a command has waited for over 500 ms.
