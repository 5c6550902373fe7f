# A command read as on time although a pending rejoin voided it

**Found by** an independent tester (a model), on real processes, with [the rejoin from an old disk](bug-rejoin-voids-confirmed-burn.md).

**Symptom.** A satellite was wiped, or rejoined from an old disk on an earlier release. For the hours until that rejoin was final, its commands read as on time. They ended as `wrong-incarnation`.

**Cause.** Clients read rejoins only from the final root state.

**Fix.** A gateway's link report lists the pending requests. A command that one of them voids has no forecast, and its status names the rejoin.

**Rejected,** by reading. The gateway could list the voided commands, but it does not hold those that await the root. The recovery report has the requests, but also every block in flight.

**Cost.** 22 bytes per rejoining satellite in a link report. An accepted command that starts before the rejoin is final has no forecast either.

**Test.** `forecast_no_start_of_burn_that_a_pending_rejoin_voids`.
