# `replace-validators` shrank a center in silence

**Found by** an independent tester (a model). A shell pattern matched four key files, and the center then tolerated one fault.

**Cause.** Any number from 4 to 16 was taken.

**Fix.** A number other than the present one needs `--validator-count`, also in `add-center`.

**Cost.** None.

**Test.** `leave_no_added_center_out_of_the_endorsers` in `tests/client_cli/governance_waits.rs`.
