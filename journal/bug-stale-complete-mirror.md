# A rebuilt mirror reported the end of a retired center's log

**Found by** seed 3,000,038. A list of a retired center's control entries omitted a root-final one that another center held. It passes with the fix applied only from just before that read.

**Cause.** For a retired center, a client takes the answers of a mirror with a complete copy as final, and it remembered that mirror for the whole session. The mirror was
destroyed and rebuilt, and its new validators answered from a copy that they were still fetching.

**Fix.** The client checks the mirror's copy again once its last report is older than the request timeout.

**Limit.** A whole center that returns from old disks within that timeout is still believed until it ends.

**Cost.** One status request per request timeout while a retired center is read. No format changes.

**Test.** `faults::list_entries_of_retired_center_while_its_mirror_is_rebuilt` in the simulator. A run is chaotic, so later changes can move that seed away from this case.
