# `campaign status` omitted logged outcomes for good

**Found by** an independent tester (a model), who thereby explained an earlier run in which 24 of 2,000 executed commands had no outcome. No fault is needed.

**Cause.** A command whose order the lookup held counted as looked up. One `accepted` link holds the orders of 64 commands, so their own outcomes were never requested. A prefetch by position usually hid that.

**Fix.** A lookup records the identifiers that it has requested, and derives no report for another. The prefetch starts at the order's own entry instead of a link.

**Test.** `read_outcomes_of_campaign_commands_whose_orders_a_link_has_shown`.
