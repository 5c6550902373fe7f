# The planner service sent a stale plan to the stations

**Found by** a review, and by an independent tester (a model). While the only gateway that answered lacked some changes, the service cancelled an operator's pass at its station, and `GET /v1/bookings` omitted it.

**Cause.** A read kept only the changes that the answering gateways listed. A gateway lacks those of another center that were logged while it was down, and all of them just after a new disk.

**Fix.** A client keeps each verified change until it is expired, evicted or void; for an unlisted one it asks the gateways for pending revocations. The service also takes the changes from the logs, which it
follows for the commands, so a new instance has them too. It logs those that stay unlisted again at its working center, so that the gateways fly what the stations hold. Waiting for the gateways instead
would have stopped all planning for as long as one is dead.

**A regression.** A second tester (a model) removed a planner's role and granted it again. A restarted service then logged its voided changes again, because it judged them under the newest registry only. A logged change now counts
only if no registry since its entry has voided it. `revive_no_plan_change_whose_planner_has_lost_and_regained_its_role` fails without that filter.

**What remains.** A new process knows nothing of a change while its center, its mirrors and every gateway that has it are unreachable.

**Cost.** A cycle reads the logs before the plan, instead of beside it, which takes up to 0.5 s. While a change is unlisted, each read has one more query.

**Test.** `keep_logged_plan_when_only_gateway_without_its_changes_answers` on real processes. Its first version passed without the fix, because with a WAN the validators supply every gateway.
It also showed that on a fast clock the service repeated an expired heartbeat at the working center, and took that center for failed. It no longer does.
