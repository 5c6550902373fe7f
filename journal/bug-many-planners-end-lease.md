# Many planners ended the service's lease

**Found by** a review. From about 32 planners on, a share of 16 changes cannot hold the 10 heartbeats of two instances, their reserve and their differences, so no heartbeat was logged.

**Cause.** Nodes of every release divide 512 changes equally, and nothing bounded the number of planners.

**Fix.** The service supports 20 planners, which leaves it about 9 differences. `governance submit` refuses more while a heartbeat is in force, and the service does not start with more. Both name
the count. The share itself cannot grow, since satellites of earlier releases must keep the same changes.

**Cost.** A fleet with over 20 planners must take the role from some before it runs the service.

**Tests.** `refuse_more_planners_than_the_planner_service_supports`, `refuse_start_of_planner_service_with_more_planners_than_it_supports`.
