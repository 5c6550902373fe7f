# Untimed loads reused the margin of a timed image

**Found by** an independent tester (a model), on real processes without a fault. It is a regression of [lending that margin](bug-timed-image-expires-untimed-load.md).

**Symptom.** A timed load of 300 kB had passes for 4.8 times its size, and was missed. Four untimed loads of 280 kB, whose windows ended 5 minutes before its time, preceded it in turn.

**Cause.** The margin was computed from the loads that were still held, so each load that ended returned its part.

**Fix.** A node remembers, for each load, the bytes of the images that have preceded it. A target counts the chunks that it has received, so a load that is cancelled before its transfer costs nothing.
For one-way passes a gateway counts whole images.

**Rejected,** by reading. Deriving the margin from the remaining passes: the plan does not say how much of a pass is lost to overhead, and with the usual factor of two the small load of the earlier bug would expire again.

**Cost.** An untimed load beyond the margin waits for the timed image, even if the passes could carry both. The count is in memory, so a restart of the target lends the margin once more.

**Tests,** in `orbital-command`: `charge_untimed_load_that_has_ended_to_the_margin_of_a_timed_image_if_it_was_transferred` and
`send_timed_image_in_a_one_way_pass_after_an_untimed_load_has_used_its_margin`.
