# Timed software loads were missed while they read as on time

**Found by** independent testers (models), the first three, and by a review of the same code. None needs a fault.

| Symptom | Cause | Test in `orbital-command` |
|---|---|---|
| An untimed image took a timed load's last pass | The order assumed that the last 12 hours suffice | `collect_image_of_timed_load_first_in_a_last_pass_over_twelve_hours_before_it` |
| A 1 kB load, due 44 hours later, deleted a complete image | It claimed its share 48 hours ahead, although space was freed long before | `keep_complete_image_against_a_load_that_can_wait_for_free_space` |
| The displaced load read as on time | A target requests neither a complete image nor one without space | `report_load_whose_image_is_displaced_as_stalled` |
| Other signers' untimed image preceded a second timed one | The round-robin for the store also ordered the transfer | `collect_second_timed_image_before_an_untimed_one_of_other_signers` |
| A one-way pass ignored deadlines | It sent images by command identifier | `send_image_of_timed_load_first_in_a_one_way_pass` |

**Fix.** The transfer and the store have [separate orders](../docs/commands.md#delivery), both from the planned passes. Timed transfers are scheduled backward from their due times.
A load displaces an image only if it cannot wait for the next timed load to run. A target requests 0 chunks of an urgent image without space, and gateways report that as a stall.

**Rejected,** by reading. Judging urgency by the missing bytes: a complete image would lose its claim, and two loads would displace each other in turn. Reporting a displaced image as unsent:
the forecast takes the least count of all gateways, and assumes that passes suffice.

**Limit.** Urgent images of over 16 MiB do not fit. A stall is as old as the reporting gateway's last pass. Earlier images keep their own order.

**Cost.** A large timed image delays untimed ones earlier than before. Behind a full store, an untimed load can wait 12 hours for a timed one to run.
