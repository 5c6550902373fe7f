# A restart during a rejoin made a current disk count as old

**Found by** a test: random seed 4001340.

**Symptom.** A satellite started at 20,788 s from a disk that lacked a root vote, but that the counter passed as current. It was off from 25,627 s to 51,832 s, before its rejoin was final.
A command that was issued and cancelled in that outage ended as `effect-unknown` instead of `cancelled`.

**Cause.** During such a rejoin the gate [wrote no counter value](bug-repeated-rejoin-voids-confirmed-burn.md). The next start found the disk old, and took its own
time for `complete_after`, although records can be missing only from before the earlier start. The disk did not say which kind of rejoin was in progress.

**Fix.** The gate writes the counter value with its highest bit inverted, and the time of the start that found the lost vote. A restart finds that disk current, and continues a rejoin
that voids earlier orders, as it would have without the restart. A fallback image decodes the record, and finds the disk old.

| Option, by reading | Why not |
|---|---|
| Write the plain counter value | After a restart the rejoin keeps earlier orders valid, so a burn could run twice if the counter was restored too |
| Store the earlier start's time, and keep orders valid after the restart | An order from between the two starts would run without a hold, although its status had announced its refusal |
| A new field in the vote record | A fallback image could not decode it |

**Cost.** A command that is issued after the restart, but before the rejoin is final, always ends as `wrong-incarnation`. Before, it did so only if the first request had reached a block.

**Tests.** `cancel_command_issued_after_the_start_that_found_a_lost_vote` in `orbital-simulator`, and `cancel_burn_issued_between_two_starts_in_the_rejoin_from_a_restored_counter`
in `orbital-byzantine`. `keep_orders_void_after_restarts_during_the_rejoin_from_a_restored_counter` passes with and without the fix.
