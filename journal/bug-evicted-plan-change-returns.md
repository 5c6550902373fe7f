# An evicted plan change returned, and reverted a newer one

**Found by** an independent tester (a model). A planner cancelled a pass at one center, restored it at another, and filled its share. After a gateway's restart the pass was gone again.

**Cause.** A draft repeats what matters of the changes that it evicts. It skipped edits that agree with the base plan, as if the changes that they revert were gone for good. But the first center's
validators had kept theirs, and a share accepts an old sequence number again as soon as any notice expires.

**Fix.** A draft repeats those edits too, until their contact has ended. Every contact that an evicted change names is then decided by a newer one. A lower bound on sequence numbers at each node was rejected:
satellites of earlier releases and nodes with new disks would lack it.

**Cost.** A pass that is added and removed again keeps its place in the planner's share, of about 1,000 passes per change, until it has ended. Changes that 59c83e23 has already evicted are not covered. No format changes.

**Test.** `keep_plan_when_evicted_change_returns`.
