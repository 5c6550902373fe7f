# The planner service cancelled booked contacts, or never completed a renewal

**Found by** an independent tester (a model). 

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restart with an invalid input cancelled all 94 contacts | The schedule then has no sites, and the adapter identified a contact by its ground station | It matches the five fields of its tag | `test_keep_booked_contact_whatever_the_site_of_its_pass_is` |
| A renewal of over 5 s was reserved and cancelled again and again | The service took 503 for an outage, and omitted the new passes next time | With `Retry-After`, it repeats the same request | `keep_bookings_of_station_that_needs_several_requests` |
| A schedule beyond AWS's quota never got an answer | Each request repeated the refused calls | The adapter keeps refusals until it has reported them | `test_answer_schedule_whose_refusals_alone_exceed_the_time_of_a_request` |
| Predicted passes had no site | Shifting their times dropped the sites | The sites are shifted too | `name_the_site_of_each_predicted_pass` |
| A pass read `cancelled` without its station's answer | Only bookings were taken back | So are operators' cancellations | `keep_pass_whose_requested_cancellation_has_no_answer` |
| A new process sent a stale plan (by reading) | An unread log counted as empty | It sends nothing until it has read each center of its profile once, or a mirror or the gateway | `send_no_schedule_before_each_center_has_answered` |

**Rejected.** Listing the passes that the adapter has not reached under `refused` would remove booked passes from the plan, and refuse operators' requests for good.

**Cost.** A slow station delays a cycle by up to 3 minutes. A service that starts while a center, its mirrors and its gateway are all down plans nothing until one answers, the center is closed, or it leaves the profile.
