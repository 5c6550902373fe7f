# The order of images made timed software loads miss

**Found by** an independent tester (a model), on real processes, without any fault.

| Symptom | Cause | Test in `orbital-command` |
|---|---|---|
| The images of two untimed successors kept out that of their timed predecessor for good | Loads were sorted by their own start times | `collect_image_of_a_load_before_those_of_its_successors` |
| An untimed 7 MB image took all seven passes of a timed 40 kB one | The same order is that of the transfer | `collect_image_of_timed_load_before_that_of_an_earlier_untimed_one` |
| Other signers' 1 kB load, due in three days, deleted a complete 8 MiB image | The round-robin ignored due times | `keep_images_against_a_load_of_other_signers_that_is_due_days_later` |

**Fix.** Images go by deadline. An untimed load's is 12 hours after it can start, and a predecessor inherits the earliest of its successors. A load joins the round-robin 48 hours before its deadline.

**Rejected,** by reading. Sorting by the latest start time of the predecessors: an untimed load would still precede every timed one. Never deleting a complete image: two signers could fill the store for a month.

**Remainder.** Within those 48 hours, signers could still lose an image to others, until [a later fix](bug-image-order-ignores-passes.md).

**Cost.** An untimed load follows the timed ones of its first 12 hours ([later changed](bug-untimed-image-starves-timed-load.md) to the next 12). Behind a full store, an image's transfer begins at most 48 hours early.
