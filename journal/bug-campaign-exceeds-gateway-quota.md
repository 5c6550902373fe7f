# Late steps of a campaign kept its first steps out of the gateways

**Found by** an independent tester (a model). A campaign of 128 large packets for each of 8 satellites exceeded its operator's 4 MiB. The first step of the last satellite was never uplinked.

**Cause.** A full share refused whatever came last in the log, however soon it was due.

**Fix.** It evicts, from the target with the most bytes, the command that is needed last. The gateway asks the validators again when space is free. A successor counts as due no earlier
than its predecessors, since untimed steps would otherwise displace the timed step that they wait for. An accepted command can be evicted; it returns when it is among the next.

**Rejected.** The latest start time of the whole share: the backlog of one dead satellite would displace every other satellite's commands.

**Cost.** No format changes.

**Test.** `quotas::keep_the_first_steps_of_each_satellite_in_a_full_store`.
