# A fleet without a WAN had no second copy, and scrubbers on one host delayed its syncs

**Found by** a model that compiled the known limits.

**Cause.** `cluster init` only warned of a missing archive, and gave each validator the scrub rate of a disk of its own.

**Fix.** A deployment with `--no-wan` needs `--archive`, or `--no-archive`. More than seven validators on one host share the scrub rate of seven.

**Not changed.** With a WAN, a missing archive stayed a warning [until later](bug-remaining-storage-defaults.md). The scrubber has no feedback from the sync latency.

**Cost.** A scrub pass of 42 validators on one host takes six times as long.

**Test.** `require_a_second_copy_without_a_wan_and_share_the_scrub_rate_of_a_host` in `tests/cluster_cli.rs`.
