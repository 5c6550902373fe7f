# `enable-format` ignored a pending launch

**Found by** an independent tester (a model). A satellite on the previous release ended in a format that it cannot read.

**Cause.** `submit` checked the versions only of the head's satellites.

**Fix.** It also checks those after the pending operations. A launch beside a pending format gets a warning, since no statement of the satellite is logged yet.

**Cost.** A second read of the versions while operations are pending.

**Test.** `enable_format_beside_no_launch_and_no_unproven_key` in `tests/client_cli/governance_waits.rs`.
