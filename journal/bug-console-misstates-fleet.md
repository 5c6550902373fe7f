# The console misstated passes, forks and lags

**Found by** an independent tester (a model), in Chromium.

| It showed | Cause | Fix | Test in `python/tests/console` |
|---|---|---|---|
| A working station as silent or down, after one satellite had died | A miss with equal runs counted against both ends | A station's misses count once per satellite, and it is silent from the second | `test_keep_station_and_other_passes_when_one_satellite_dies` |
| Next passes hours late, after one missed pass | Passes of `silent` nodes were left out | Only those of nodes that are down are | `test_offer_next_planned_pass_after_one_missed_pass`, and `offer_next_planned_passes_after_one_missed_pass` in `orbital-forecast` |
| Orphans only beyond the anchor, two sizes of the winner, and fewer culprits after a ruling | It showed the two certificates of the evidence, and then the root's record | It lists the branches that centers and mirrors hold, each with its first index, and every validator that has signed two | `test_show_losing_branch_below_anchor_and_its_cancellation` |
| A root lag without the pending entries of a closing epoch | It read only the newest epoch | It starts at the oldest active one | `test_count_entries_of_closing_epoch_in_root_lag` |
| An old final head as current, with all validators dead | Its panel had the age of the gateways' reports | It has that of the head too | `test_mark_final_head_as_stale_without_validators` |
| A command record without its satellite | Printable bytes replaced the whole entry | The satellite is a field | `test_name_satellite_of_command_record_with_printable_bytes` |

**Cost.** A failed station reads `silent` one pass later; forecasts and bookings still discount it from its first miss. The server asks every validator for the branches of each forked log every 2 s.

**A failed test.** The first test of a branch below the anchor showed no fork at all. It had stopped the mirror with SIGKILL less than a second after the branch arrived, and a mirror stores
its receipt every 3 to 4 s. The stored copy had ten entries and a receipt for four, which is no evidence. The test now stops the mirror with SIGTERM, and keeps it down instead of swapping its directories.
