# A small untimed load expired behind a large timed one

**Found by** an independent tester (a model), on real processes without a fault. It is a regression of [ordering images by passes](bug-image-order-ignores-passes.md).

**Symptom.** A 20 kB untimed load with a window of 4.5 hours read as on time, and expired. Its three passes carried an 8 MiB image that was due in 24 hours and needed 10 of its 16 passes.

**Cause.** The order compared the start of a timed transfer, which allows for twice the image's size, with the end of an untimed load's window, which has no margin.

**Fix.** Untimed loads whose windows end before a timed load is due precede it, up to its image's size in total. The order of claims to the store is unchanged.

**Rejected,** by reading. Scheduling every window's end like a due time: a large untimed image that cannot arrive in time would take the passes of a small timed one.
Changing the rank itself: the untimed load would displace a complete image from a full store.

**Cost.** A timed load can lose its margin, and can be missed if its passes cannot carry both transfers. An untimed image beyond that margin still waits, with those whose windows end later.

**Tests,** in `orbital-command`: `collect_untimed_images_that_expire_earlier_first_up_to_the_size_of_a_timed_image` and
`collect_timed_image_before_untimed_ones_that_expire_earlier_and_exceed_its_size`.
