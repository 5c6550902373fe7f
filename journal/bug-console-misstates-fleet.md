# The console misstated passes, forks and lags

**Found by** an independent tester (a model), in Chromium.

| It showed | Cause | Fix | Test in `python/tests/console` |
|---|---|---|---|
| A working station as silent or down, after one satellite had died | A miss with equal runs counted against both ends | A station's misses count once per satellite, and it is silent from the second | `test_keep_station_and_other_passes_when_one_satellite_dies` |
| Next passes hours late, after one missed pass | Passes of `silent` nodes were left out | Only those of nodes that are down are | The same, and `offer_next_planned_passes_after_one_missed_pass` in `orbital-forecast` |
| Orphans only beyond the anchor, two sizes of the winner, and fewer culprits after a ruling | It showed the two certificates of the evidence, and then the root's record | It lists the branches that centers and mirrors hold, each with its first index, and every validator that has signed two | None for a branch below the anchor: see below |
| A root lag without the pending entries of a closing epoch | It read only the newest epoch | It starts at the oldest active one | `test_count_entries_of_closing_epoch_in_root_lag` |
| An old final head as current, with all validators dead | Its panel had the age of the gateways' reports | It has that of the head too | `test_mark_final_head_as_stale_without_validators` |
| A command record without its satellite | Printable bytes replaced the whole entry | The satellite is a field | `test_name_satellite_of_command_record_with_printable_bytes` |

**Cost.** A failed station reads `silent` one pass later; forecasts and bookings still discount it from its first miss. The server asks every validator for the branches of each forked log every 2 s.

**Open.** A test that gave the mirror its copy of a losing branch back after the other had become root-final still showed only the index of the anchor.
It is unknown whether the mirror served that copy. `test_follow_fork_and_search_across_its_epochs` covers branches beyond the anchor.
