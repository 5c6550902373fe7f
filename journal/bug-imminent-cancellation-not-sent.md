# A cancellation within the lead time never reached its station

**Found by** an independent tester (a model). The pass read `cancelled`, and the station still held it at its start.

**Cause.** The service sends a schedule if its list of passes has changed. The last list lacked the pass because it was before `from_utc`, and the new one because it was cancelled.

**Fix.** An earlier `from_utc` is a change too.

**Cost.** One more request to each station after such an edit.

**Test.** `send_schedule_after_cancellation_within_lead_time`.
