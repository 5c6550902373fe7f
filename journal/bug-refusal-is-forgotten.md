# A refused booking was booked later, or stayed `requested`

**Found by** an independent tester (a model). After a takeover, the new instance asked the station again for a refused pass, and booked it. Of 60 refused requests, 12 read `requested`.

**Cause.** A refusal was only in the active instance's memory and in its heartbeat, which holds 48.

**Fix.** Every instance reads the refusals of stations back from the logged heartbeats. The active one publishes those beyond 48 in notices, and renews them as it does offers. A notice that lasted as long as its request
would have used the operators' limit of open requests.

**Cost.** One notice per 96 further refusals every 15 minutes, up to a 32nd of a share. Clients of 9ba1fb51 ignore it, and its gateways send it to satellites. A refusal that a crash keeps out of every heartbeat is asked again.

**Test.** `show_and_restore_every_refusal_until_its_request_is_repeated`.
