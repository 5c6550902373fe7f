# The scenario's operator gave up on a retirement

**Found by** seed 7,000,765, from 333e9094 to f5cb5710: a later operation "never took effect". Other changes then altered its course.

**Cause.** A trace of the root replicas at f5cb5710 shows this:

| Time | Event |
|---|---|
| 16.0 h | Centers 1003 and 1004 lose their passes, and both retirements are drafted. That of 1004 enters a block |
| 20.1 h | The satellites have missed heartbeats, and change the view. The new proposer lacks the highest certificate |
| 30.8 h | That view times out, which is the documented cost of the lock rule `unlock` |
| 32.0 h | The last draft for 1003, still against the first registry |
| 34.2 h | The retirement of 1004 is final, and voids every draft for 1003 |
| 36.0 h | Center 1003 is removed |

The later operation did apply, at 67.3 h. The check read the head of center 1003, which was dead and not retired. The product was not at fault.

**Wrong guesses.** That the retiring centers were the proposers of five failed views: there were two view changes, to satellites. That the retirement moved the proposer's rank.

**Fix.** The operator drafts until the retirement applies, and closes the epoch once the center is removed. Every fault keeps its time, and no check has changed. With this change alone, the seed passes at f5cb5710.

**Test.** `retire_second_center_although_the_first_retirement_outlasts_the_transition`.

**Cost.** A review found that late drafts would hide a product that loses every draft for a live center. They now exist only in rounds with two retirements.
