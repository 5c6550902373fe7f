# A cancellation that no gateway had was expected in time

**Found by** an independent tester (a model), on real processes. In a fleet without a WAN, a center logged a cancellation while its gateway was down, and then stopped. The server said
"It is expected to arrive in time", raised no alert, and the burn ran.

**Cause.** The forecast assumed that a gateway holds every order in `awaiting-uplink`. Without mirrors, only the order's own center can supply it.

**Fix.** Such a cancellation has no expected arrival while its center is unread, so the text says that the command may still run, and the alert fires.

**Cost.** The alert also fires if the gateway received the cancellation before its center stopped.

**Test.** `expect_no_arrival_of_unsent_cancellation_at_unread_center_without_a_wan`.
