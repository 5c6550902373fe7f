# Withdrawing a refused request cancelled another operator's pass

**Found by** an independent tester (a model). One operator had a pass. Another asked for an overlapping one, which the station refused, and withdrew that request. The first pass was cancelled.

**Cause.** A withdrawal is logged as a cancellation, which concerned every overlapping pass. And a request erased each earlier one that it overlapped, even if it was never met.

**Fix.** A cancellation of exactly a requested pass concerns only a pass that meets that request. An overlapped request still names and protects its pass while the plan has it, and is not booked again.

**A wrong guess.** The first fix looked only at the newest request, so a second tester withdrew the first of two.

**Cost.** None. No format changes.

**Test.** `keep_booked_pass_when_overlapping_request_is_withdrawn`.
