# A rekeying beside `enable-format` skipped its proof

**Found by** an independent tester (a model). `draft` announced a wait for the proof, and the root applied the operation at once.

**Cause.** The root asks for readiness by the format before the operation. A readmission in the same operation had the same effect, and a key that was drafted in format 3 had no requirement at all.

**Fix.** `check_invariants` refuses a required proof that the root would not check: in the root if the result has format 5, and in `draft` and `submit` always. `submit` refuses a voter's key from format 3 in a later format.

**Cost.** Such a key needs a second operation.

**Test.** `refuse_a_rekeying_whose_proof_would_be_skipped` in `crates/core/protocol`, and `enable_format_beside_no_launch_and_no_unproven_key` in `tests/client_cli/governance_waits.rs`.
