# The send window stuck if the unloaded latency was near the target

**Found by** a benchmark on virtual time ([ground-bottlenecks](ground-bottlenecks.md)), and on real processes by an independent tester (a model). With 4 or 5 ms
between validators, an idle center refused most of 1,000 submissions of 10 kB per second, and with 8 ms it took 90%.

**Cause.** The window learned the unloaded latency only at its minimum size. With that latency near the target, the additive increase and the decrease balance a
little above the minimum, so it took the network's delay for a queue, for good.

**Fix.** The first commit after a release into an empty window is a sample of the unloaded latency too. It counts only if at most 128 KiB was committed meanwhile,
and for at most 4/3 of the target, beyond which the window reaches its minimum anyway.

**Failed attempt.** Without the bound on the weight, samples at the start of an overload included the other validators' queue, and a command's latency rose to 53 ms against a limit of 50.

**Cost.** None measured. If a network becomes that slow under a load that never lets the window empty, the window opens only after the load's next pause.

**Test.** `open_window_although_unloaded_latency_is_near_target_latency`: at 5 ms, 334 of 1,000 submissions committed before, and over 900 do at each delay from 4 to 6.5 ms.
