# Where the time goes at full size

## Question

How long does a burn wait with 648 satellites as real processes, six centers at 20,000 entries/s each, the planner, a storm and killed nodes, and what do the machines do meanwhile?

One 32-core machine cannot answer that. The six loaded centers [take 25 of its cores](real-process-runs.md#why-real-processes-wait-longer-than-the-simulator) by themselves, on one disk.
A run of the 648 satellites without any load and without the planner, at speed 180 beside other jobs, used 6 more, with 259 of the satellites waiting for a core. Waiting for a core
is multiplied by the speed, so it would hide what the product waits for. The smallest cluster that separates them has an 8-core machine per center, and one for the satellites.
