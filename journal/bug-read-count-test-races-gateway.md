# The test of skipped commands raced a restarted gateway

**Found by** the CI: `find_old_open_commands_and_their_cancellations_without_reading_the_ended_ones` once read 3 commands instead of 1.

**Cause,** by reading: a restarted gateway can log its last outcomes again, and a follower reads every entry above the final head.

**Fix.** The test counts before the gateway restarts, and still requires exactly 1. 24 of 24 runs passed beside the other tests.

**Lead.** It waits only for the burn's outcome, so a later outcome of the cancellation could have the same effect.
