# A center's retirement applied to another registry than that of its draft

**Found by** an independent tester (a model), in three forms, none of which needs a fault.

| Beside the retirement | Result |
|---|---|
| A pending `replace-validators` | The retirement closed the live epoch at its last anchor, put the old keys back, and left an epoch open |
| A second retirement | One center remained |
| A new plan, drafted for the same key ceremony | The old plan came back |

**Cause.** `retire-center` is four ordinary actions, whose epoch number, keys, plan and proposers are copied from the registry at drafting time.
As a queued operation they applied to any later registry.

| Option | Result |
|---|---|
| A new action that states the intent | Rejected: satellites of earlier releases cannot decode it, and would compute another registry. |
| Repeat each guard in `submit` | Rejected: the gateways that a client reaches need not hold every pending operation. |
| The earliest possible draft time, so that any other draft overrides it | Rejected: the write rule skips single actions, so `close-epoch` would apply without its `replace-validators`. |
| **An operation that is not queued** | Every release applies it only at its `sequence`, which is a compare-and-swap. |

**Fix.** A file with `retire-center` is not queued. `draft` and `submit` refuse it early if another operation is pending or has taken effect. `submit` also
refuses a queued retirement from an earlier release, and any operation that would reopen a retired center or make it a proposer again.

**Cost.** A retirement needs an empty queue, must be drafted and signed again if another operation comes first, and cannot hold a revocation. As a fleet's first
operation it leaves no result in the registry, because the root records results only from the first queued operation on.

**What remains.** A `replace-validators` or `set-gateway` of that center that is logged where the retirement is not yet known can still apply after it. The center
then has an open epoch or a gateway again, and loses nothing.

**Tests.** `apply_retirement_only_to_the_registry_of_its_draft`, `refuse_operations_that_were_drafted_beside_a_pending_retirement`.
