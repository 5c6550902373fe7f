# Python's `wait_until_ruled` raised during an outage

**Found by** an independent tester (a model).

**Symptom.** The call is documented to wait without a timeout, and raised `retry` once the center had been down for a minute.

**Cause.** Each of its reads had the transport's timeout, and nothing repeated it.

**Fix.** It repeats a read after any temporary failure, as the Rust client does.

**Test.** `test_wait_for_ruling_through_an_outage_of_the_server` in `python/tests`.
