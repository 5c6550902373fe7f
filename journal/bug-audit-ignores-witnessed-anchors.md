# An audit ignored witnessed anchors

**Found by** an independent tester (a model), twice. An online audit passed a rolled-back copy without a burn that witness votes had made root-final. And it counted no witnessed entry once a head had passed the anchor with one that the copy lacked.

**Cause.** The audit took witnessed anchors only from the audited copy, and kept them in a set that drops those below the head's anchor.

**Fix.** It fetches the fleet's witnessed anchors with the head, before it opens the copy. The audit and the history proof verify and keep every anchor. A validator uploads its tail as soon as it has a new witnessed anchor.

**Cost.** One more upload of the last part per witnessed anchor.

**Test.** `compare_a_copy_with_the_witnessed_anchors_of_the_fleet_and_with_a_passed_one` in `tests/ground`.
