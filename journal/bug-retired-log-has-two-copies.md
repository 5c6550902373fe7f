# Losing two centers lost a retired center's log

**Found by** the random seeds 7,000,346 and 7,000,359, two of the first 400 new ones that change centers.

**Symptom.** Center 1002 was retired. A day later its two mirrors were destroyed, 14 minutes apart, and no two centers held its log at the end.

**Cause.** An active center's log has three copies: its own and two mirrors. A retirement removed one and assigned none. A destroyed mirror keeps its assignment until
governance retires or rebuilds it, which takes hours.

**Fix.** `list_assigned_mirrors` names three active centers per log, of which an active center is one. Keeping the seeds from drawing that pair was rejected:
the same pair loses nothing of an active center.

**Cost.** A third center stores the retired log, and fetches it once. No format changes. A fleet of two active centers still has two copies.

**Test.** `keep_log_of_retired_center_after_two_other_centers_are_destroyed` in `harness/simulator`.
