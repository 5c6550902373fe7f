# `cancel --wait` printed `not-cancelled` for a cancelled burn

**Found by** an independent tester (a model), on real processes, without any fault.

**Cause.** A request for a cancellation ends as `withdrawn` once its command has ended, here by a signer's own cancellation. The result came from the request's stage alone.

**Fix.** If a cancellation ends without an outcome, the result follows from its command's outcome, by the rule that the gate uses.

**Cost.** One more lookup in that case.

**Test.** `report_cancellation_to_requester_whose_request_was_never_approved` on real processes.
