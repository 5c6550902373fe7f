# A mission gate with a replaced key queued telecommands without a report

**Found by** an independent tester (a model).

**Symptom.** The gate only warned on standard error. After a restart with the new key it issued the old packets, which their sender may have sent again by then.

**Cause.** The route retries every error, which is right for digests, so a refused key was an outage without an end. The issuer waited for that route.

**Fix.** While a command waits, the issuer asks whether a center still accepts its key. If the first center that answers refuses it, the command is `command-failed`. Digests stay queued for the new key.

**Test.** `report_telecommands_as_failed_after_key_of_gate_is_replaced`.

**Cost.** Two requests for the head per second while a command has waited for over 500 ms.
