# A burn of a stopped center read 0%, and ran on time

**Found by** an independent tester (a model), with a center in maintenance after it had anchored the burn.

**Cause.** The client refused to ask another gateway for the votes unless the burn's center answered, and took that failure for "no votes, not anchored". Mirrors release such a burn.

**Fix.** With a WAN, any gateway's votes count. The burn awaits its center only if that gateway has neither a block nor a pending anchor with it. If no gateway answers, there is no forecast.

**Cost.** A second request, `GetProposalStatus`, for an entry that no block holds. A client needs gateways of its own release, as the upgrade's order ensures.

**Test.** `forecast_anchored_burn_of_stopped_center`.
