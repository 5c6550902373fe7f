# The image of an old untimed load starved a timed load

**Found by** an independent tester (a model), on real processes, without any fault.

**Symptom.** A timed 40 kB load with five passes was missed. Each pass carried the 7 MB image of an untimed load with a window of 10 days.

**Cause.** [The order of images](bug-image-order-starves-timed-load.md) fixed an untimed load's deadline at 12 hours after its start time, so it preceded every load that was due later.

**Fix.** The 12 hours count from now once the load can start, as for commands. The end of its window still bounds the deadline.

**Remainder.** A timed load preceded untimed ones only in its last 12 hours, whose passes may not carry its image.
I rejected putting every timed load first, by reading: loads that are due in weeks could fill the store and block an untimed one. [A later fix](bug-image-order-ignores-passes.md) uses the planned capacity.

**Cost.** Timed loads can delay an untimed one throughout its window, and displace its partial image from a full store.

**Tests.** `collect_image_of_timed_load_in_its_last_twelve_hours_before_that_of_any_untimed_one` in `orbital-command`.
