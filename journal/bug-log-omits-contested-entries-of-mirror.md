# `log` omitted the contested entries of a center that was down

**Found by** an independent tester (a model), on real processes.

**Symptom.** `log` said that the mirrors had no further entries, although `get` read them there as `contested`.

**Cause.** A mirror with evidence ends its batches at the anchor. The client took that for the end of the copy, and lists branches only once it has the evidence itself.

**Fix.** At the end of a mirror, `log` asks for the next entry by itself. Its proof carries the evidence.

**Cost.** One more read while the center is down.

**Test.** `list_contested_entries_from_a_mirror_while_their_center_is_down` on real processes.
