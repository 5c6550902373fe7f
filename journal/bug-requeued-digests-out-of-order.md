# Requeued digests follow later ones

**Found by** an independent tester (a model), with its own checker. **It is open, and has no fix.**

**Symptom.** After `entries-requeued`, the second center's log has old digests after newer ones, although the manual promised the order of arrival.

**Cause.** Digest A has a receipt at a center that then stops answering, and digest B arrives. Only hours later does the root show whether A survives. Until then an outage and a destruction look the same, and the gate has three choices:

| Choice | Broken promise |
|---|---|
| Hold B until the root has ruled on A | Digests are logged during the outage of one center. They would have only the gate's disk for hours |
| Log A again before B | A digest is logged once unless it was in flight. Each outage of 10 s would repeat hours of digests, up to 432 million, before B |
| **Log B, and A again only if it is lost** | The order, after a fork or a destruction |

With a fork that nobody has noticed yet, B can even have its receipt on the winning branch before anything is known. The other two choices were not built. The manual now states the exception.

**Test.** `log_requeued_entries_before_later_entries` is expected to fail.
