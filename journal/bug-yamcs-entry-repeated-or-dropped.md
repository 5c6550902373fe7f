# A Yamcs entry ran twice, at once, or got no result

**Found by** an independent tester (a model). 

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An entry ran twice after a run without `[yamcs]` | The cursor still claimed that only the history had served the port | Such a start clears the cursor's prefixes, and resumes the same queue | `keep_queue_and_forget_served_commands_when_port_runs_without_history` |
| An entry was dropped after `yamcs_commands` changed | Prefixes were compared as text | A stored prefix must match the entry's name | `serve_entry_that_any_stored_prefix_covers` |
| `excute_at=+12h` ran at once | Only the exact letters counted as an attempt | A key within two edits or an abbreviation of it, a time after any other key, or any other `+DURATION` fails the command | `refuse_every_misspelled_execution_time` |
| `execute_at=+1h 30min` ran 30 minutes early, and `execute_time=12h` at once (a later tester) | The time was one word, and only `at` ended the key | A number after the time fails the command, as do common synonyms of the key | the same |
| Released entries had no result after a restart of Yamcs | Only sent ones timed out | One fails after 30 s in which no earlier entry was sent. Its packet is then rejected, so the result stays true | `fail_released_entry_that_no_link_sends` |
| Yamcs before 5.10 read as empty | Its field is `entry` | Both names are read | `read_each_entry_once_under_either_field_name` |

**Cost.** A comment such as `tca=2031-05-04T12:00:00Z` now fails its command. An entry that stays in one of Yamcs's own queues through a restart still has no result, since an operator may yet release it.
