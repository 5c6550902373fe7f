# A cancelled schedule made `issue` refuse its correction

**Found by** an independent tester (a model). After 4,000 timed commands were cancelled, 2,000 for the same gap were refused.

**Cause.** A gateway counted an announced order for 24 hours unless it held a terminal outcome, and it keeps only about 256 settled outcomes.

**Fix.** An announcement ends when its bundle or a cancellation of it is stored.

**Test.** `forget_announcement_at_its_bundle_or_cancellation` calls the new function, so only the tester's script was seen to fail before.
