# A stage goes back if its command was signed while an operation was pending

**Found by** an independent tester (a model). A burn that is approved during the rotation of its approver's key returned to `awaiting-approval` once that took effect. So does a command that is issued while a hazard table is pending.

**Cause.** A report takes a registry to be in force from the time at which its operation was logged, which is only a lower bound. No root block has a time, and no entry names a root block.

**Fix, for approvals.** A client logs a second signature only if the command is valid under its head. A copy with two signatures is therefore also judged under the registries before the operations of the preceding 48 hours. A revoked signer does not count, since validators refuse it at once.

**Open, for hazard tables.** One signature is no such evidence: the same entry is a routine command before the table takes effect, and a burn that awaits its approval afterwards. By reading, the same rule would show each burn of the next 48 hours as released and as "may have run", which is worse.
A fix needs the issuer's registry in the order. The command does lack an approval, and a logged uplink keeps its stage.

**Cost.** An approval by a replaced key, which only a client with an old head or of one's own can log, reads as voided instead of absent for those 48 hours.

**Test.** `keep_stage_of_burn_that_is_approved_during_a_key_rotation`. `keep_stage_of_command_that_is_issued_while_a_hazard_table_is_pending` is expected to fail.
