# A packet without a secondary header passed a PUS rule as routine

**Found by** an independent tester (a model). With the flag cleared, the bytes that the rule took for the service and subtype were user data, and one signature sufficed.

**Cause.** A rule could not state the flag.

**Fix.** A hazard table states one flag per APID, as CCSDS does, and a packet with the other flag is hazardous. `set-hazard-table` assumes a header for an APID
with a pattern after the first byte, unless `has_secondary_header` says otherwise.

The flag is stored as one more rule whose APID no packet has. A new field would have kept satellites on earlier software from decoding the registry. Deriving the
flag from the offset inside the matcher was rejected too: it would have changed the class of past commands, and made the recovery commands of a fleet without
secondary headers hazardous at the upgrade.

**Cost.** A table from before this fix must be set again to gain the check. Earlier satellite software ignores the extra rule, so there only the gateways apply it.

**Test.** `classify_packet_with_wrong_secondary_header_flag_as_hazardous`.
