# A pending hazard table reopened a terminal `window-ended`

**Found by** an independent tester (a model). A table that makes a burn routine was logged before the unapproved burn's last start time, and took effect after it.

**Cause.** A report judged only the registries of its head. No entry dates a table's effect, so once it is in the head, a gateway may have had it in time, and "may have run" is the sound answer.

**Fix.** A report also reads the validly signed operations that its head has not taken. While one that was logged by the last start time makes the command routine, no stage but an
outcome is terminal, a logged uplink counts as a possible run, and the explanation warns.

**Rejected.** Asking the gateways for the pending operations: a silent gateway would mean that none is pending. A limit of 48 hours: a halted root would exceed it.

**Tests.** `keep_terminal_stage_of_unapproved_burn_that_ends_while_a_hazard_table_is_pending` was replaced, because it demanded a terminal denial of a run that is possible. It now checks that
no stage differs from an earlier terminal one, and that a later or unrelated table delays nothing. Also `count_uplink_under_pending_hazard_table_only_if_governance_has_signed_it` and
`keep_unapproved_burn_open_while_hazard_table_is_pending_at_another_center`.

**Cost.** The lookup of a hazardous command without an approval also reads the governance entries of every log. If such a table never reaches the root, the commands that it concerns stay open.
