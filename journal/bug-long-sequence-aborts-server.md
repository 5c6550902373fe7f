# A sequence of over 257 commands aborted the server, or made a burn read 0%

**Found by** an independent tester (a model). A schedule of 1,000 commands aborted `orbital serve`, at every start once a burn followed it. So did one `POST /forecasts` with its orders reversed, from any reader.

**Cause.** The trials need each command after its predecessor. The sort cut chains at 257, also of reports in memory, and did not cover drafts. A cut predecessor counted as absent.

**Fix.** One topological sort orders reports and drafts, and drops repetitions. A long campaign is read at once. The bound counts only single lookups, and the predecessor beyond it is unread, which withholds the forecast.

**Cost.** `command status` of a burn behind over 256 separately issued open commands has no forecast. The server, which holds them all, has one.

**Test.** `sort_long_reversed_chain_with_repetitions`, `deny_no_burn_behind_long_sequence` and `test_forecast_successor_that_precedes_its_predecessor`.
