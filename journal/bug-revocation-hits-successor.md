# Revoking a principal by name revoked its successor

**Found by** an independent tester (a model). A pending operation gave alice's number to bob, and `revoke-principal alice` removed bob.

**Cause.** The draft resolved the name in the head, and the action names the number.

**Fix.** Such a draft revokes only the key, and `limit-principal` refuses. The file names whom it revokes or limits, and `submit` refuses if that number has changed hands.

**Cost.** An operation file with a revocation has a field that earlier releases cannot sign.

**Test.** `revoke_no_successor_of_a_named_principal` in `tests/client_cli/governance_waits.rs`.
