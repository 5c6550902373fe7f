# A forecast ignored that a slow uplink cannot carry a command in one pass

**Found by** seed 3311008, which has asymmetric passes and loses a fifth of the frames. Seed 3412025 has the same links and symptom.

**Symptom.** Two root-final burns were forecast for the target's next pass, also in the late case. The gateway sent 26,788 bytes in that pass of 107 s, and began the first burn 12 s before its end. That burn ran one pass later, 50 minutes after the late case.

**Cause.** The trials count the bytes of images and cancellations, but let a command and its proof arrive at the start of a pass. That is wrong if a pass carries only a few kB.

**Fix.** The order and 1,500 bytes of proof use the same capacities as an image, behind each pass's root traffic. If they take over two minutes, the trial's arrival moves to their end.

**A wrong guess.** The first version charged an opening exchange of 1,500 bytes, and both seeds still failed. The trace showed that the pass had carried 12 kB of root blocks first. The bytes before a pass's first command have a median of 1.3 kB and a 90th percentile of 10.7 kB
in that seed (18 passes), and 19 and 24 kB with 31 satellites (448 passes). The image's model, with 8 and 24 kB, is closer, and both seeds pass with it.

**Limit.** The model lets a command continue in the next pass, while a gateway starts it again. Other commands in the same pass are not counted.

**Test.** `delay_command_that_exceeds_a_pass_of_a_slow_uplink` in `orbital-forecast`.
