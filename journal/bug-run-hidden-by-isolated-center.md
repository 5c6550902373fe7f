# A burn that had run read as awaiting the root

**Found by** an independent tester (a model), on real processes. A center lost its WAN link after an approval, collected the votes at its station, and sent the burn. Elsewhere the burn had
`is_run_unknown` false and a forecast of 0%.

**Cause.** An unread center could hide an approval or an uplink, but the reader's own head decided whether the burn was root-final.

**Fix.** An approved command that is due may have run while any center is unread. It awaits `outcome` and loses its forecast if that is its own center, and a silent gateway has had a pass since.

**Cost.** Throughout a center's outage, every due burn that awaits the root has `is_run_unknown`, as one that awaits approval already has.

**Test.** `count_possible_run_of_burn_whose_root_proof_may_be_at_unread_center`.
