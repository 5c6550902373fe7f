# A second `campaign cancel` logged nothing, and the burn ran

**Found by** an independent tester (a model), on real processes. The first cancellation was at a center without a gateway, or its signer's revocation was pending.

**Cause.** Any cancellation that was under way made its command count as done, whoever had signed it and wherever it waited.

**Fix.** A command is skipped only if the same principal has cancelled it at the same center, or its target has applied a cancellation.

**Limit.** The HTTP API's review names no center. With a WAN it counts the principal's own cancellation at any center; `cancel` of a single command always logs a new one.

**Cost.** Redundant cancellations. Without a WAN, the HTTP API offers them until the target has answered.

**Test.** `rules::repeat_campaign_cancellation_for_another_signer_or_center` in `orbital-history`.
