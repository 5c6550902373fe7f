# A restarted gateway sent a burn ahead of another center's cancellation

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** A gateway started during a pass. Its own validators repeated a burn, and it sent that burn before the validators of another center had repeated the cancellation.

**Cause.** One validator's repetition ended the wait after a start. A validator sends cancellations first, but only those of one log. A burn that the gateway had not stored did not wait at all.

**Fix.** For 2 s after its start, a gateway sends no command that was logged before that start, whatever its source. The early release is gone, and so is the assertion that required it:
its test now requires that a command which is logged after the start leaves at once.

**Rejected.** Waiting for a marker from a quorum of each center: earlier releases send none, and a dead center needs the timeout anyway.

**Cost.** Up to 2 s of a pass per start. A cancellation from a center that is unreachable for longer can still be overtaken, as without a restart.

**Test.** `send_no_burn_after_a_start_before_the_cancellation_of_another_center_arrives` in `orbital-command`.
