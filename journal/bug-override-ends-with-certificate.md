# `--override-locks` did not resume the root

**Found by** the simulator's seed 101517124, and by an independent tester (a model) on real processes. It needs a mass wipe and crashes, but no equivocation.

**Cause.** The first draft's base was an uncertified committee change, and it adopted the anchor of a rival. No claims can follow such a change, so the readmitted satellites refused every child.
The second draft named such a child, of the current view, as its base. Three defects followed.

| Defect | Fix |
|---|---|
| Adopted locks judged only the blocks above the base, so the satellites now voted for it. A draft without the flag could thus act as an override | A base of the current view is judged like any block |
| The base's prepare certificate ended the override, and the adopted locks bound again | The override lasts while its base is on the tip's chain |
| The flag was dropped without a message if the base was already certified | The operation then repeats the certified block |

The first draft now also says that known locks refuse its base, and names the flag, which saves the day of waiting. It is still written, since the votes from which it judges intact satellites can be outdated.

**Cost.** No format changes. A satellite with version 5 still ends the override at the certificate.

**Tests.** `keep_overriding_an_adopted_lock_once_the_base_is_certified` and `override_no_adopted_lock_by_a_plain_draft_that_names_the_refused_block`.
