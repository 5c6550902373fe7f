# A cancelled packet ran, because its deciding center depended on the reader

**Found by** an independent tester (a model), in [the fix for cancelled packets](bug-cancelled-packet-is-repeated.md). Without a WAN and with the packet's center down, `cancel --wait` printed `cancelled`, and the repetition ran.
With no fault, an approval of the old identifier at another center left the repetition unapprovable.

**Cause.** The center at which a repetition and a cancellation meet was that of the copy that a reader had selected: the satellite's copy, or an approval.

**Fix.** It is the center of the gate's first entry of the packet's first identifier, and unknown while that entry may be unread. An identifier with a repetition cannot be approved.

**Rejected,** by reading. Requiring every center for each cancellation: it would never succeed for a client that reaches only its own. Naming the center in the order: the gate creates an order before it knows which center takes it.

**Cost.** One more lookup for each earlier identifier, in a cancellation and a repetition. With `sign_hazardous_commands`, a burn's cancellation reads `repetition-unknown` while any center is unread.

**Open.** A routine packet that was in flight at a change of center has the gate's entry at two. A reader that misses the first takes the second, and can then miss a repetition.
`keep_center_of_routine_packet_that_its_gate_has_moved_in_flight` expects that failure.

**Tests.** The module `repetitions` in `orbital-history`. Its first two tests call the new function, so only the tester's scripts were seen to fail before.
