# A mission gate repeated a cancelled packet

**Found by** an independent tester (a model). A cancellation that was logged while the gate read a blocked chain had no effect on the new identifier. A packet that read `predecessor-failed` could not be cancelled at all, and its status said
"never will" just before it ran.

**Cause.** Only the gate knew that two identifiers were one packet, and it read the old one once, before a wait of unbounded length.

**Fix.** A repetition names the blocked command at the start of its reason, and validators index it under a key derived from that identifier. The gate logs it unsigned, reads the blocked command, and signs only if that has no
cancellation. A client logs its cancellation, and then looks for a repetition, which it cancels too. Both write to and read from the blocked command's center, so one sees the other. A marker in the nonce, or the
routine-only mark, tells clients that a gate may repeat an order.

| Option | Assessment, by reading |
|---|---|
| A new field in the order, and a cancellation that applies to it on board | Needs a new image and format, and protects no satellite in flight |
| The gate watches the old identifiers, and cancels the new ones | Needs a running gate, and `cancel --wait` would answer before it |
| List the repetition under the old identifier itself | A released client rejects an answer with an entry that it does not expect |
| Wait for every center before signing | A destroyed center, or a fleet without a WAN, would halt each port. The gate waits 30 s for the others, and without a limit only for the deciding one |

**The model found a second path.** Operators could approve a hazardous repetition before the gate had checked it. The first signature on a repetition now makes the same check.

**A second tester** (a model) replaced a packet under its old identifier, and the repetition still ran. Drafting and approving such a replacement now fail as `repeated`.
Orders of 9ba1fb51 that are not routine-only have no marker, and one ran after its cancellation. A lookup now seeks repetitions for every packet with a predecessor. Until that exists, the cancellation of such an order that is blocked still fails as too late.

**Cost.** A repetition takes two entries and two lookups, and starts 2 s later. A status of an open packet takes one more request per center. Validators of 9ba1fb51 index no repetition, so until they are upgraded a
cancellation finds none. Before format 5, `command cancel` therefore confirms none of a blocked packet. The Python client and the console do not check that the deciding center has their cancellation.

**Tests.** `run_each_uncancelled_packet_once_and_in_order` models a port against approvals, cancellations, replacements, expiries, restarts and unread centers. `stop_packet_under_any_of_its_identifiers` runs real processes.
