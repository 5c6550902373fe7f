# Governance refused the fleet's own plan after a retirement

**Found by** an independent tester (a model).

**Cause.** `plan status --output` wrote the passes of retired nodes, and `set-contact-plan` refuses those. Two refusals of `governance submit` name that file as their remedy.

**Fix.** The file omits them, by the filter that `plan update` has.

**Test.** `draft_exported_plan_after_a_retirement`.

**Cost.** None.
