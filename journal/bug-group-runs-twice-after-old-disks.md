# A burn and its replacement both ran after two starts from an old disk

**Found by** an independent tester (a model). The first start held both, and the replacement was confirmed and ran without a downlink. The second start held only the original, whose confirmation passed the client's check.

**Cause.** The check exempted every member that read `held`, whichever boot had signed that, and otherwise compared the satellite's times.

**Fix.** A member counts as reported only if the boot that the confirmation names has signed an outcome of it. The gate then has its record, and waits for it.
A boot that holds a member therefore signs the acceptances of the others again. Without that, a further restart between two confirmations made the second impossible, as an independent tester (a model) showed.

**Rejected,** by reading. Naming the rivals in the confirmation, for the gate to check. The list would come from the same lookup, and two signers who bypass the client's check can omit it as well. A disk without a trace of the replacement gives the gate nothing to check against.

**Second fix.** The client's check still passed if the replacement's center was unread, and a client of an earlier release or of the signers' own lacks it. The gateways have what the gate lacks: they hold each open member.
A gateway now withholds a confirmation while another member is due and has not ended, unless the confirmed boot has signed an outcome of it or lists it in its inventory. It sends that member meanwhile, and the gate then waits for it. This needs no change on board.

**What has no fix.** Signers who skip the check, and whose confirmation is sent by a gateway that lacks the replacement or is faulty, or after the ground has learnt of the replacement's run. The gate then has the same disk, counter and messages as if no replacement had
been issued, and in that case it must run the original. Those two signers could as well issue the burn again.

**Cost.** A gateway that has not heard the confirmed boot's report on the other member needs a two-way pass for the confirmation.

**Test.** `refuse_confirmation_while_only_an_earlier_boot_holds_another_member` in `orbital-history`, and `report_confirmed_member_again_in_each_boot_that_holds_its_rival` and `withhold_confirmation_until_its_boot_knows_each_member_that_may_have_run` in `orbital-command`.
