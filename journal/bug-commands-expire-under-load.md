# Two commands expired although a pass could have delivered them

**Found by** [one run on real processes](witnessed-proofs.md#real-processes), at speed 300 with witness votes. Load was blamed, and not shown.

**Not reproduced.** One run of the first 30 hours of `short`, at speed 150 with two-phase finality and a load average of 449 to 702 on 32 cores, executed 300 of 300 commands without a violation.
The speed and the finality differ from the first run, so its cause is still unknown. Nothing was changed, and there is no test.
