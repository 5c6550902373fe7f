# A rejoin from an old disk voided confirmed and new commands

**Found by** an independent tester (a model), on real processes.

**Symptom.** A satellite started from a disk that lacked one root vote. A confirmed burn and a burn issued after the start read as on time, and ended as `wrong-incarnation` hours later. A new timed command was missed.

**Cause.** The incarnation stood both for lost votes and for a lost gate. The gate accepted nothing during any rejoin, and refused every earlier order after it, although its holds already cover an old disk.

**Fix.** A satellite that finds its own signature beyond its disk marks its rejoin nonce. Gates and reports read that marker in the root state, and keep the previous incarnation's orders valid.
During that rejoin the gate accepts a new command once it has its peers' head. One test had required that it waits, and now requires that it runs.
One boot can now sign outcomes of a command in two incarnations, so reports order them by incarnation first.

A review found that the first version also kept those orders if the counter had been restored with the disk, so that the gate held nothing and the rejoin no longer ended anything. The nonce is now marked
only if the gate has found its disk old (`void_earlier_burn_if_only_a_lost_vote_shows_that_the_disk_is_old`).

| Option, by reading | Why not |
|---|---|
| The gate remembers the incarnation by itself | Reports could not tell it from a wiped one. They would announce a refusal, and the operator would issue the burn twice |
| Accepted commands survive any rejoin | A new burn becomes root-final with the rejoin, and arrives after it |
| A new field in the request | Earlier images could not execute the block |

**Limit.** A restart during the rejoin, or a second rejoin, [still voided them](bug-repeated-rejoin-voids-confirmed-burn.md).

**Cost.** Such a nonce has 8 random bytes instead of 12. Against a second run, this old disk now has the same protection as one that lacks no vote.

**Test.** `execute_confirmed_and_new_commands_across_the_rejoin_from_an_old_disk` in `orbital-byzantine`.
