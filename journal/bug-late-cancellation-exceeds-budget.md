# The planner flew one pass above its limit

**Found by** a run on an overloaded machine, with [794 ground passes against a limit of 793](rebooking.md). Its records are gone, so a review looked for ways to exceed the limit, and found two.

| Way | Assessment |
|---|---|
| A search ends late, or a station refuses a cancellation. The service restored the cancelled pass, and kept the booking that it had paid for | A bug. The next search cannot make up for it if the hour's other passes are within the lead time by then |
| A starved gateway reports a pass as missed, and the replacement is free. The run's checker counts both as flown | Within the promise, which exempts reported misses |

Which of them occurred in that run is not known.

**Fix.** When the service takes a cancellation back, it also drops rebookings, until no time has more earlier passes than the current plan or the decision gives it. The next search can book them again.

**Cost.** A pass that only shortens a wait can be booked one cycle later.

**Test.** `take_back_booking_that_late_or_refused_cancellation_has_paid_for`.
