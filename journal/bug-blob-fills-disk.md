# An image could fill a satellite's disk for good

**Found by** an independent tester (a model), by reading. It was not reproduced on a small disk.

**Cause.** Segments of a blob were written until the disk was full. The next vote record then did not fit, and a node that waits for space reads no input, so no cancellation could delete the image.
A segment that did not fit also kept later deletions from running.

**Fix.** A segment is postponed, and stays in memory, unless it leaves 4 MiB and three copies of the largest record. Deletions go first.

**Cost.** That much of the disk holds no blobs.

**Test.** `postpone_a_blob_that_would_leave_no_space_for_the_votes_and_still_delete_others`.
