# After a retirement, every new burn read "may have run"

**Found by** an independent tester (a model), on real processes, in a fleet without a WAN.

**Cause.** Nobody serves the log of a removed center there, so it was unread for good, and could hide the approval of any command. `OrbitalCommandsUnknown` never ended either.

**Fix.** A report omits a center whose logs were closed before its order was created. Without a WAN, the operation that retires the gateway is drafted only after that, so its entry bounds the time.
The alert omits such a center, as `--keep-commands` does.

**Not changed.** An older or unknown command may be in that log, so its status still names the center, and `command history` still fails: its list does lack those commands.

**Cost.** None.

**Tests.** `retire_center_without_wan_and_rotate_key_afterwards` and `test_count_no_removed_center_as_unread_without_wan`.
