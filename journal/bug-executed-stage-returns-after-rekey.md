# An executed burn reads `window-ended` after its satellite's new key (open)

**Found by** random seed 4000018, which passed at 3fb6b050. The commit that changed the run is not identified, and the fault may be older.

**Symptom.** Governance rekeys satellite 1 at 41,933 s, and a burn runs on it at 48,232 s. Four centers log the outcome at once. The status is `uplinked` until 55,555 s,
`executed` at 70,733 s, `uplinked` at 75,631 s while another center is unread, and `window-ended` at 104,400 s. Each reading but the `executed` says that it may have run.

**Suspected cause.** An outcome that is logged after the operation that replaces its key sets no stage until the chain connects it to a valid key. Launches postpone that operation here.
Either one reading missed the pending operation and trusted the outcome, or the connection through the chain was lost again.

**Reproduce.** `ORBITAL_LOG=debug orbital scenario random --seed 4000018`, and follow command a71598951e0bf865.

**Test.** `keep_executed_stage_of_burn_that_runs_during_rekeying` in `harness/simulator`, an expected failure.
