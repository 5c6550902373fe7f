# The root admits dead candidates and halts

**Found by** an independent tester (a model), on real processes.

**Symptom.** A fleet of 4 voters launched 4 satellites. Three signed their `Readiness` and failed, and one stayed silent. Six hours later the root admitted the three.
The quorum became 5 of 7 with 4 working voters, so the root halted. A retirement needs that quorum too.

**Cause.** A `Readiness` for the admission names only the committee epoch, so it never expires within it. While a candidate is silent,
the admission waits 6 to 24 hours to form a batch, and then uses the signatures from before the wait.

**Fix.** A readiness names its hour, and a candidate signs again in each. The proposer admits only a round in which every expected candidate has answered.
After a timeout, the next round expects new signatures from those that have. So no idle wait lies between a signature and its use. The expected set shrinks with
each round, and needs no message: a candidate does not know the rounds.

**Cost.** With a silent candidate, an admission takes up to one more sweep. It has one aggregate signature per hour of signing.

**Limit.** The root has no time, so voters cannot check the hours, and a faulty proposer can still use old signatures of the same committee epoch. Candidates can also fail
during the two sweeps of the handover. Either halts the root only if more than a third of the next committee has failed.

| Other option | Drawback |
|---|---|
| Only drop old signatures | They must outlast a sweep, and the wait for silent candidates is just as long |
| A quorum of the next committee signs that exact committee and a recent height | The root must first announce that committee, which takes two more sweeps |
| Admit without a wait | More committee changes, and a delayed signature still counts |
| Admit only as many as leave the old voters a quorum | A large launch needs many committee changes, and dead voters accumulate over them |

**Second look at the limit.** Candidates that fail just before the handover look like voters that fail just after it, so no admission rule can keep the root running when they are over a third.
Leaving the old voters a quorum in each step does not help: 4 voters admit 1, those 5 admit 2 more, and the 4 are then no quorum of 7. A height in the readiness bounds its age only in blocks, and a quiet root has few.
A voter could refuse an old hour by its own clock, but the next view's first block extends a refused block, and an honest admission would be refused after an outage of the quorum.

**Third look.** [Joint quorums](joint-committee-changes.md) let candidates vote on their own admission. That ends the replay of old signatures: a change without their votes gets no certificate, and the next view drops it
(`abandon_admission_of_candidates_that_fail_before_they_vote` passed in that commit, which is reverted). The expected failure remained even there. One candidate votes in the pass that completes the round, so the change is certified before all three fail.
Members then cannot tell whether it is final: the three candidates, a faulty member and one honest member are a quorum of the next committee, and the other three members are one of the old.

**Tests.** `keep_finalizing_after_candidates_fail_before_their_admission` in `crates/space/root`. Expected to fail: `keep_finalizing_after_candidates_fail_during_their_admission`.
