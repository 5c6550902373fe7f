# A restart during a rejoin makes a current disk count as old (open)

**Found by** a test: random seed 4001340.

**Symptom.** A satellite starts at 20,788 s from a disk that lacks a root vote, but that the counter passes as current. It is off from 25,627 s to 51,832 s, before its rejoin is final.
A command that is issued and cancelled in that outage ends as `effect-unknown` instead of `cancelled`. By reading, one that is not cancelled is held.

**Cause.** During such a rejoin the gate [writes no counter value](bug-repeated-rejoin-voids-confirmed-burn.md). The next start finds the disk old, and takes its own
time for `complete_after`, although records can be missing only from before the earlier start.

| Option, by reading | Why not |
|---|---|
| Write the counter value as before | After a restart the rejoin keeps earlier orders valid, so a burn could run twice if the counter was restored too |
| Write the counter value, with the boot time as `complete_after` | A start from an old disk also revokes acceptances, distrusts its clock, and signs that its disk is old, so that gateways return lost predecessors. All three would be skipped |

A fix needs a stored state for "old, but complete after this time" that a fallback image can decode. It was not tried.

**Test.** `cancel_command_issued_after_the_start_that_found_a_lost_vote`, an expected failure.
