# An adopted queue starved, and was dropped at a stop

**Found by** an independent tester (a model), as two leads.

| Trigger | Effect | Cause |
|---|---|---|
| A gate with up to 3,000 packets/s takes over a queue | Its 500 digests were logged after about 10 s, against 4 s with the fix; 3 s of both are the scan's interval (one run each) | Both queues use one key, and the busy one signs each next sequence number first |
| SIGTERM just after the takeover | Exit code 0, with 500 digests and 299 telecommands not logged | The stop dropped the adoption as a crash would |
| By reading: the queue's last submission was never logged | The recovery can last as long as the gate is busy | It looked up every later submission of the key, which the gate keeps adding |
| Another gate with the key made 8,500 submissions while this one was idle before its crash (a second tester, a model) | The digest in flight was logged at two centers | The whole lookup had one failover timeout |

**Fix.** The durable submitters of one client take a lock per center, in order, from a submission to its receipt. A stop waits for the receipts of adopted queues as for its own, within the same 10 s,
and exits nonzero without them. The recovery stops at its own entry, the timeout applies to each lookup, and a lower bound is renewed once it is 5 s old, so that it does not cover hours of another process's submissions.

**Rejected.** One route for both queues would give them one stream tag, and equal digests could then release each other. Reserving sequence numbers for digests at the validators,
[as for commands](bug-shared-key-starves-cancellation.md), would also cover two processes, but each digest's reservation would hold back a command. Two running gates still compete.

**Cost.** One lookup before a submission that follows 5 s without one. While two queues alternate, each round first loses a race for its sequence number.

**Tests.** `log_entry_beside_busy_submitter_of_same_client`, `stay_at_center_while_recovery_skips_many_submissions_of_another_process`; `log_adopted_queue_before_exit_at_stop` on real processes.
