# A load's forecast omitted the images ahead of it

**Found by** a review. A load behind another command's large image read 100%, and was ready hours later.

**Cause.** The trials knew only the commands of the same call and their predecessors.

**Fix.** For a load, the client asks the gateways for the target's held and announced loads, in the order of their transfer (`ListLoads`). The unsent bytes of the held ones ahead of it use the passes from now on, and those of the announced ones from its own arrival.

**Rejected,** by reading. Charging every image in the link reports: they lack the transfers that have not begun, and have no order. Reading the target's open orders from the ledgers: a campaign would need one query per satellite and center.

**Cost.** One more request to each gateway for the forecast of a load. A load that is issued and never approved counts for a day. An urgent load is forecast too late until it is root-final, since no gateway has ranked it.

**Tests.** `forecast_load_behind_the_image_of_an_unrelated_command`, `delay_image_by_those_of_other_commands`.
