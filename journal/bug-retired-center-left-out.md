# Lookups left out retired centers, and subscriptions to them failed

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The console did not search a retired center, and said nothing | It searched the overview's centers, which are the active ones | The overview lists `retired_centers`, and the lookup includes them |
| A subscription to a removed center failed with `not-found` | It refreshed the head from a center without an address | It uses the server's own center, as other requests do |
| Every search of a retired center was incomplete | Its last epoch has no closing entry | An epoch that one operation has opened and closed counts as empty |

The console also said "No entry has this packet digest" while a center was stopped on old disks. That was the
[size without a lease](bug-stale-log-size.md).

**Tests.** `test_find_and_follow_entries_of_removed_center` and `test_show_incomplete_search_of_center_on_old_disks` in `python/tests/console`.
