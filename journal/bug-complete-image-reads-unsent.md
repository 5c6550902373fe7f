# A load with a complete image read "57% sent", and as not run after its run

**Found by** an independent tester (a model), without any fault. The image took two passes.

**Cause.** A gateway recorded the unsent chunks from the target's requests at the end of each pass. A target that has the whole image requests nothing, so the count of the pass before stayed for good.
The forecast and [the rule for a possible run](bug-run-reads-as-waiting.md) both read it.

**Fix.** Once a target has answered in a two-way pass, each recorded image that it does not request has 0 unsent chunks.

**Cost.** If a pass ends between the target's inventory and its requests, the image reads as complete until the next one. That errs toward "may have run".

**Test.** `courier::report_no_unsent_bytes_of_image_that_its_target_no_longer_requests` in `orbital-command`.
