# A gateway evicts the image of a load that awaits approval (partly open)

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** Two loads name one image. The first ends, other uploads fill the store, and the image is deleted. Once the second is approved, its status asks for another upload.

**Cause.** [An upload becomes evictable](bug-ended-loads-exhaust-upload-share.md) when its last held load ends, and a gateway holds no unapproved load.

**Fix.** An upload that follows the arrival of the last such load stays in its uploader's share.

**Open.** Both uploads can precede that arrival, and a campaign uploads only once. I rejected protecting every repeated upload, by reading: images for two satellites would again
block their uploader for 30 days. A fix needs validators to announce unapproved loads, and was not tried.

**Cost.** An image that `command upload` supplies after its load's arrival stays charged for 30 days.

**Tests,** in `orbital-command`: `keep_image_that_is_uploaded_again_after_the_arrival_of_its_first_load`, and the expected failure `keep_image_that_is_uploaded_again_before_the_arrival_of_its_first_load`.
