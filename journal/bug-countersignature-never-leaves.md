# Without a WAN, a restarted gateway never sent a countersignature

**Found by** an independent tester (a model). After 15 passes the root-final countersignature was still pending.

**Cause.** The only copy of a command went by the tag of its order, which the target listed for the first copy.

**Fix.** A copy with more than two signatures always goes by the tag of its signers.

**Cost.** A satellite of version 5 that holds only that copy gets it again in each pass.

**Test.** `send_countersigned_copy_to_a_target_that_lists_its_command` in `orbital-command`.
