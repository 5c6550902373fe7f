# A search reported a root-final packet as absent

**Found by** an independent tester (a model), with two fleets that shared `--search-archive`, and with two exchanged block files.

**Cause.** Neither the archive's path nor a block's checksums named the fleet, the log or the position.

**Fix.** The header's checksum covers all three, so a foreign block is corrupt and is indexed again. The archive's directory has the fleet's fingerprint, and a server renames the one that it wrote before.

**Cost.** Blocks have version 2. Those of version 1 are still read, without that check.

**Test.** `take_block_of_other_log_or_position_for_corrupt` and `give_each_fleet_its_own_archive_and_keep_blocks_of_earlier_release`.
