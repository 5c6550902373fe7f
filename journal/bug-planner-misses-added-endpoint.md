# A running planner missed an added station's endpoint

**Found by** an independent tester (a model), by reading; a test on real processes confirmed it. Bookings at that station counted as accepted, and it was never asked.

**Cause.** The service read its endpoints again only when the addresses in its profile changed. `cluster add` writes the profile last, but on other machines the files can arrive in either order.

**Fix.** A change of the endpoints also starts the service anew.

**A regression.** A second tester (a model) saved an invalid URL, and the running service exited. Invalid endpoints now replace nothing.

**Cost.** The instance then claims the lease again, as after a restart.

**Test.** `send_schedule_to_endpoint_that_is_added_while_the_service_runs`.
