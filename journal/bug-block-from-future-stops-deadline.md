# A block that arrived under a fast clock stopped the finality deadline

**Found by** seed 4800234, on the code of the [joint committee changes](joint-committee-changes.md). Five of seven satellites had clocks 99 days ahead for five hours. The next view could not be certified, and they never complained.

**Cause.** The deadline for finality starts at the arrival of the oldest block in flight. A step back of the clock moves every other timer, but not that time.

**Fix.** An arrival in the future counts as the time of the last final head, which a step does move.

**Test.** `complain_on_time_about_a_block_that_arrived_under_a_wrong_clock` in `crates/space/root`.
