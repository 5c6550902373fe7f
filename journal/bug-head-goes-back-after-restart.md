# The server's root head went back at a restart

**Found by** an independent tester (a model).

**Symptom.** With only a lagging center reachable, a restarted `orbital serve` showed an older head, and Python clients that had seen the
newer one refused its proofs.

**Cause.** The server saved its state only when the registry changed. `log --follow` saved only if it ended by itself.

**Fix.** `StateSaver` writes the state whenever the head, a witnessed anchor or the evidence has changed. The server waits for it before
each response and event, and `log --follow` before each batch. The server also saves its sampled certificates every 10 s.

**Cost.** The first response after a change waits for one synced write.

**Test.** `test_save_each_head_before_it_is_shown` in `python/tests`.
