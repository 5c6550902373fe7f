# Late steps of a campaign kept its first steps out of the gateways

**Found by** an independent tester (a model). A campaign of 128 large packets for each of 8 satellites exceeded its operator's 4 MiB. The first step of the last satellite was never uplinked.

**Cause.** A full share refused whatever came last in the log, however soon it was due.

**Fix.** It evicts a command that its target has accepted, or else, from the target with the most bytes, the one that is needed last. The gateway asks the validators again when space is free, and reports what it lacks, so that the status awaits `capacity`. A successor counts as due no earlier
than its predecessors, since untimed steps would otherwise displace the timed step that they wait for.

**Rejected.** The latest start time of the whole share: the backlog of one dead satellite would displace every other satellite's commands.

**Cost.** While the share is full, a command that its target has lost with a disk is delivered again only once it is among the next.

**Tests.** `quotas::keep_the_first_steps_of_each_satellite_in_a_full_store` and `report_refused_command_and_store_it_in_place_of_one_that_is_on_board`.
