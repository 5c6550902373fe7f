# A retirement without a WAN could not finish, and then blocked key rotations

**Found by** an independent tester (a model). The manual's first operation removed the station's passes, so the closing anchor never left. After a completed retirement, `submit --keep-commands` never returned.

**Cause.** Without a WAN only the center's own station carries its anchors, and no mirror serves its log once it is removed. The wait ended only when every log was read.

**Fix.** The first operation may not change the plan, and the manual moves the plan to the second. The wait leaves out a retired center's log in such a fleet, after the warning that names it. The cost:
an open command that only that log holds is not awaited.

**Test.** `retire_center_without_wan_and_rotate_key_afterwards`.
