# `plan outage --withdraw` removed later maintenance

**Found by** an independent tester (a model). Withdrawing an outage of 12 hours also withdrew maintenance that was announced for three days later.

**Cause.** The default end was that of the node's last outage.

**Fix.** It is the end of the current or next outage, and at most the start of later maintenance. HTTP and Python always take both times.

**Cost.** None.

**Test.** `withdraw_no_later_outage_or_maintenance_by_default`.
