# Released entries were unreadable during an outage of a center's archives, although a mirror held them

**Found by** an independent tester (a model). With all validators stopped too, the mirror answered.

**Cause.** A client asked the mirrors only if the validators were not ready, or lacked the entry. A storage failure was retried until the timeout.

**Fix.** A read whose answer carries its own proof also turns to the mirrors once three validators have refused it with a storage failure.

**Cost.** None.

**Test.** `read_from_the_mirror_while_the_archives_of_a_ready_center_are_down` in `orbital-client`.
