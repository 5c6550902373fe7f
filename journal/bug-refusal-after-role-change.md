# A refusal was final although the submission could still commit

**Found by** a review of the pages that disagreed on whether a refused submission can be logged. It was shown against mock validators only.

**Cause.** The library gives `Overloaded` and `Forked` only to submissions that it has not signed, so the pages mostly described different layers. But after three refusals as
invalid it returned `Refused` whenever the principal was still registered. If the principal had just lost a role, a block with an earlier copy could still commit.

**Fix.** The refusal is final only if the principal has the key and the roles under which the submission was signed. Otherwise the result is `UnknownResult`.

**Cost.** One more request per refusal.

**Test.** `report_unknown_result_if_role_is_removed_while_submission_is_pending` in `orbital-client`.
