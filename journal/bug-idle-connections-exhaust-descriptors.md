# Idle connections ended validators with a low limit of open files

**Found by** an independent tester (a model): 500 connections without a key, under a limit of 512. No entry was lost.

**Cause.** The 512 slots for handshakes were outside the budget of descriptors, and a gateway never raised its soft limit.

**Fix.** Each listener raises the limit, and gives handshakes at most a quarter of it.

**Open.** A node still exits if it cannot open a file for another reason.

**Test.** `leave_descriptors_for_files_under_a_low_limit`.
