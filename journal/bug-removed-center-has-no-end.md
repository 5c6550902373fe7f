# The complete log of a removed center had no end

**Found by** an independent tester (a model), on real processes.

**Symptom.** Past its last entry, `get` said that the center was unreachable, `log` warned, and `log --follow` waited for an epoch that does not exist.

**Cause.** A mirror never proves an absence. The client did not use the root head, which does once it anchors the closing entry.

**Fix.** At a retired center, the end of the mirrors beyond such an anchor, or in the retirement's own epoch, is an absence. `log --follow` exits once no ruling can extend any epoch.
A log that was cut off still has an unknown end.

**Cost.** None.

**Test.** `add_use_and_retire_center_and_satellite_under_load`.
