# `orbital serve` aborted when its profile changed during a search

**Found by** an independent tester (a model).

**Symptom.** `orbital cluster add` changed the profile, and the server ended with SIGABRT.

**Cause.** A reload drops the runtime. A request inside `block_in_place` continued after that, spawned a task that was cancelled at once,
and panicked on its result. Any timer would have panicked there too.

**Fix.** The server runs blocking work with `spawn_blocking`, so no task continues after its runtime, and a task whose child was cancelled
waits for its own end. The client treats its computations in the same way. The planner blocks only in the future that also waits for
the change, so it was not affected.

**Test.** `test_reload_addresses_during_searches` in `python/tests`.
