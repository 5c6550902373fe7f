# A moved mirror read as complete without a dead center's log

**Found by** a review of the random seed 7,000,517.

**Symptom.** A center is destroyed while its mirror moves to new machines. `orbital_validator_incomplete` is 0 at the new validators before they have fetched
the dead center's log, so the manual lets the operator switch off its last holders.

**Cause.** The gauge covered only closed mirrored logs. That of a destroyed center stays open until governance closes it.

**Fix.** It covers the root-final entries of every mirrored log.

**Wrong guess.** The seed itself does not read the gauge. It removes the old validators 20 hours after their replacement is submitted, and the new ones had fetched nothing. While the log
was open, they rightly took no replaced validator's word for signatures of retired keys. After its closing, each survey of the sources took 6 hours, because the simulator treated the polls of dead centers as idle.
It now fails them promptly after a change at a copy that lacks its anchor. Exempting requests for records from that delay, my first attempt, changed nothing.

**Cost.** The gauge is also 1 while a mirror lags behind an anchor that the other mirror has allowed.

**Test.** `report_moved_mirror_as_incomplete_until_it_holds_the_open_log_of_a_dead_center` in `tests/ground`. `fetch_log_of_destroyed_center_from_its_replaced_mirror` runs the seed.
