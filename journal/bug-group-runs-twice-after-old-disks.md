# A burn and its replacement both ran after two starts from an old disk

**Found by** an independent tester (a model). The first start held both, and the replacement was confirmed and ran without a downlink. The second start held only the original, whose confirmation passed the client's check.

**Cause.** The check exempted every member that read `held`, whichever boot had signed that, and otherwise compared the satellite's times.

**Fix.** A member counts as reported only if the boot that the confirmation names has signed an outcome of it. The gate then has its record, and waits for it.
A boot that holds a member therefore signs the acceptances of the others again. Without that, a further restart between two confirmations made the second impossible, as an independent tester (a model) showed.

**Rejected,** by reading. Naming the rivals in the confirmation, for the gate to check. The list would come from the same lookup, and two signers who bypass the client's check can omit it as well. A disk without a trace of the replacement gives the gate nothing to check against.

**Cost.** None.

**Test.** `refuse_confirmation_while_only_an_earlier_boot_holds_another_member` in `orbital-history`, and `report_confirmed_member_again_in_each_boot_that_holds_its_rival` in `orbital-command`.
