# A successor read as on time although its gate could not adopt its predecessor's outcome

**Found by** a review of [the fix for lost predecessors](bug-lost-predecessor.md).

**Symptom.** A satellite got a new key, and then started from a disk that lacked a run under the old one. The successor of that run read as on time, and expired.

**Cause.** A forecast took every logged success for one that the gate knows or can adopt.

**Fix.** A gateway reports a stall for a command whose predecessor has ended only under a replaced key, if the target has signed a start from an old disk since. The command has no forecast, and its status
gives the remedy: cancel it, and issue it without the predecessor.

**Wrong guess.** `is_disk_current` is false in the summary of every link that is no start, so it alone does not show an old disk.

**Open.** The successor still does not run. No root head has the time of a key's replacement, so a proof that the outcome is root-final does not show that it was logged before.
A gateway reports nothing if it has dropped the start, or has dropped the outcome while its validators have indexed it under the replaced key.

**Cost.** The gateway cannot see whether the old disk or the flight software has the run, so some successors that will start have no forecast.

**Later** [a confirmation](bug-lost-predecessor.md) replaced that status in format 4, and with it the test `report_stall_of_successor_whose_lost_predecessor_has_a_replaced_key` in `orbital-byzantine`.
