# An executed burn read `window-ended` after its satellite's new key

**Found by** random seed 4000018. A burn ran while a new key of its satellite was pending, so only the hash chain could confirm its outcome. It did at 70,733 s, and no longer at 75,631 s.

**Cause.** The lookup searched each log for the outcome's time, and then read the later links. The simulator's filler entries all have the time 0, so the search ended near the root's anchor, and
missed the links once they were root-final. A real log's times never decrease. The first guess, a reading that missed the pending operation, was wrong.

**Fix.** The search probes only control entries. That also keeps it off the archive, whose outage made it read the whole log.

The invariant was missing in four more places, all of which a real fleet can reach. Evidence for an outcome must stay, and a reader who lacks some must say so.

| The stage went back when | Now |
|---|---|
| A head had confirmed the outcome, and a newer head replaced it, as after a lost disk | The catalog keeps heads beside links, and drops only redundant ones |
| The confirming statement followed a second, pending replacement | It confirms nothing, as it will not once that is final |
| The read of the later links failed or timed out | That center counts as unread |
| `history --from` or `campaign list` had skipped those links | They read them as a lookup does |

**Tests.** Seed 4000018 in `keep_promises_in_random_launches`; `keep_outcome_that_a_head_has_confirmed_whatever_the_satellite_signs_later` and
`confirm_no_outcome_with_a_key_whose_replacement_is_pending` in `orbital-history`; `read_chain_that_confirms_outcome_under_replaced_key` in `orbital-client`.
