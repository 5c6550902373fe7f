# After a gateway host's power loss, its validators did not reconnect

**Found by** an independent tester (a model). The host's sockets vanished without a reset, and it returned at once. No validator dialed again for 15 minutes, so the gateway had no command in the pass, and a root-final burn was missed.

**Cause.** Only the accepting side had TCP keepalive. A validator mostly reads from a gateway, so it kept the half-open connection until its next anchor. A gateway cannot dial validators.

**Fix.** Every dialed ground connection probes after 5 s of silence, which draws a reset from a restarted host. It ends after 30 s without an acknowledgement, which also bounds the backoff after a partition.

**Cost.** One probe per idle connection and 5 s. A peer that takes no byte for 30 s is dialed again.

**Test.** `probe_a_silent_peer_on_a_dialed_socket` checks the socket's options. A silent close needs privileges, so only the tester's script shows the fault itself.
