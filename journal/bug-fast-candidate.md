# A candidate whose clock was over 2 hours ahead was never admitted

**Found by** an independent tester (a model).

**Cause.** A candidate signs the hour of its own clock, and other nodes ignored a signature that was more than one hour ahead.

**Fix.** They accept five hours, which covers the clock error of 4 hours up to which a satellite can help to change the view.

**Cost.** Such a candidate's delayed signature can answer a round that began up to 4 hours after it was made.

**Test.** `accept_the_readiness_of_a_candidate_whose_clock_is_up_to_four_hours_ahead`.
