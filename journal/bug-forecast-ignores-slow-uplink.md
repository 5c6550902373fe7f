# A forecast ignores that a slow uplink cannot carry a command in one pass (open)

**Found by** seed 3311008, which has asymmetric passes and loses a fifth of the frames. Seed 3412025 has the same links and symptom.

**Symptom.** Two root-final burns were forecast for the target's next pass, also in the late case. The gateway sent 2,678 bytes in that pass of 107 s, and began the first burn 12 s before its end. That burn ran one pass later, 50 minutes after the late case.

**Cause.** The trials count the bytes of images and cancellations, but let a command and its proof arrive at the start of a pass. That is wrong if a pass carries only a few kB.

**Not built.** Counting the command like an image. That model leaves a transfer only a tenth of a pass that root traffic could fill, so by reading it would forecast many passes where two suffice. It needs a measured size of the opening exchange.

**Test.** `delay_command_that_exceeds_a_pass_of_a_slow_uplink` in `orbital-forecast`, an expected failure.
