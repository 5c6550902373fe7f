# A status denied a run after an unplanned one-way pass

**Found by** a review; [the earlier fix](bug-cancelled-pass-hides-run.md) named it as a limit. A gateway that reaches no ledger sends a burn in a pass that the plan lacks, and hears nothing. The burn read as not sent.

**Cause.** The reader inferred an unlogged uplink from two hints: the gateway has unlogged entries, and has heard the target.

**Fix.** A gateway with unlogged entries is asked which of the commands they name (`FindUnloggedCommands`). If it does not answer, as one of an earlier release does not, they may name any.

**What has no fix.** A gateway that lies about an unplanned pass, or loses its disk before it reaches a ledger or a peer. The target's signed chain head does not help: it shows that nothing had run when it was signed, and such a gateway can send the burn a second later.
The reader then has the same entries, heads and answers as if nothing was sent. A sound status would thus call every released and due command "may have run", which [was rejected](status-from-positive-facts.md#what-may-deny-a-run). A wrong clock is outside the assumptions.

**Cost.** One more request to a gateway that has unlogged entries, if a command is unsent.

**Tests.** `count_possible_run_after_unlogged_uplink_in_unplanned_one_way_pass`, with a mock gateway, and `list_command_of_uplink_until_its_receipt`. It was not shown on real processes.
