# A distant booking in the base plan stopped all renewals

**Found by** an independent tester (a model). After governance had set the exported plan, with one pass 20 days ahead, the service booked no pass after the third day.

**Cause.** The base plan is the default budget, whose period reached to its last pass. The days before that pass had a budget of 0.

**Fix.** The budget's period ends at a gap above the greatest interval between passes, if only a minority of the passes follows, at under half the rate. Its mean rates continue from there.

**Cost.** A `budget` cannot express such a gap near its end. A declared outage can.

**Tests.** `renew_plan_although_budget_has_distant_booking`.
