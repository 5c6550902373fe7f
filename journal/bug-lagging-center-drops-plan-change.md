# A center with an old head dropped a plan change

**Found by** a review; a test confirmed it.

**Symptom.** A planner has a head with a new base plan or key, and logs a change at a center that lacks this head. The change had a receipt, but reached no gateway until a validator restarted.

**Cause.** A validator judged a change once, under its head at the commit.

**Fix.** It keeps a change whose plan or key it does not know, and judges it again under each new registry. That ends with the first head that anchors the change, since the planner cannot have had a newer one.
A replay therefore keeps no anchored change of an earlier plan, which a later registry could revive.

**Cost.** Up to 512 further changes in memory, or 8 MiB. Beyond that, the oldest waits for a restart.

**Tests.** `send_plan_change_once_the_head_has_its_base_plan`.
