# The root admits dead candidates and halts (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** A fleet of 4 voters launched 4 satellites. Three signed their `Readiness` and failed, and one stayed silent. Six hours later the root admitted the three.
The quorum became 5 of 7 with 4 working voters, so the root halted. A retirement needs that quorum too.

**Cause.** A `Readiness` for the admission names only the committee epoch, so it never expires within it. While a candidate is silent,
the admission waits 6 to 24 hours to form a batch, and then uses the signatures from before the wait.

**Best fix, not implemented.** Confirm an admission like a retirement: after the wait, a quorum of the next committee signs that exact committee and a recent final height.
Voters reject older signatures, and the proposer omits candidates that do not sign again. This checks the invariant itself, that the next committee has a working quorum.
It changes a signed statement and the validity of blocks, and failures between that round and the handover can still halt the root.

| Other option | Drawback |
|---|---|
| Nodes drop old signatures | A signature has no time, so a peer can deliver it again |
| Admit without a wait | More committee changes, and a delayed signature still counts |
| Admit only as many as leave the old voters a quorum | A large launch needs many committee changes, and dead voters accumulate over them |

**Test.** `keep_finalizing_after_candidates_fail_before_their_admission` in `crates/space/root`, an expected failure.
