# A restarted server dropped a proven culprit

**Found by** the test `test_show_losing_branch_below_anchor_and_its_cancellation`, in one run of five. After a restart, Forks lacked a validator that it had listed.

**Cause, by reading.** A culprit has signed a receipt of one branch and a certificate of the other. Each certificate has any five of the seven signers, and newer ones replace it,
at the validators and in the root's head. The server accumulated the culprits only in memory.

**Fix.** The server saves each log's culprits in `search/culprits` before it shows them. Keeping the certificates instead would also need each one's consistency proof.
Another server, or one whose `search` directory was deleted, lists only those that it can still prove, which are at least three.

**Cost.** One synced write per new culprit, and per forked log at a start.

**Tests.** That one, and `keep_culprits_of_each_log_across_restart`.
