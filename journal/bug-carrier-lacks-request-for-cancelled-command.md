# A cancelled command that only a carrier could deliver never ended

**Found by** seed 4113 of the delivery model.

**Symptom.** An approver cancels a command with an order of format 3. The target, the carrier and both gateways hold the order, and all but the target hold the command. Neither gets a terminal outcome.

**Cause.** Only the command shows that order's authority, so the target signs `accepted` for the order and waits. A node sends a cancelled command only once it holds that outcome. The link has a receipt, so with a WAN it
goes to a carrier only until two gateways have it, or if the carrier lists its command. A carrier lists a cancellation under another tag, so one that had lost the link never got it again.

**Fix.** A link also goes to a carrier that lists the cancellation which it names.

**Cost.** One link per waiting cancellation and carrier, every 6 hours.

**Behind 64 later links.** A carrier got only a satellite's newest 64 links, so the request was lost again behind that many. Each node now keeps, lists and offers the first and the last link about each cancellation
that it stores, besides those 64. The quota of cancellations bounds them. A larger window would only have moved the limit.

**Test.** `deliver_cancelled_command_through_a_carrier_that_lost_the_request` and `carry_the_request_for_a_cancelled_command_behind_any_number_of_later_links` in `orbital-command`. `end_every_command_through_a_carrier_in_many_seeds` runs the seeds 4000 to 6999.
