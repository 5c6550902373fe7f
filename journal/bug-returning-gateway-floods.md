# A gateway that returned flooded its passes for six hours

**Found by** an independent tester (a model). It explains the simulated pass of 575 kB after an outage.

**Cause.** A heartbeat that arrives through a third node is a sign of a WAN partition, until its signer's next one. A gateway that is no proposer signs no next one. Its last came indirectly after a start,
or because the direct copy had followed the previous heartbeat too soon and was dropped.

**Fix.** A summary or a heartbeat from the signer itself clears the sign, and a dropped direct copy prevents it.

**Cost.** None.

**Test.** `see_no_partition_once_the_wan_delivers_a_summary_or_the_heartbeat_of_its_signer`.
