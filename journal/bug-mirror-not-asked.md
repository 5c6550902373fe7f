# Root-final entries read as absent or lost while a mirror held them

**Found by** an independent tester (a model), in four forms.

**Symptom.** `get` answered "no entry" or `unavailable`, and `log` called entries lost, when the center was on a losing branch, had
restarted from old disks, or was rebuilt and had not reached its mirror. With the center stopped, the same reads succeeded. In an outage,
`log` of an earlier epoch ended with a timeout.

**Cause.** The client asked the mirrors only during an outage, and validators that refuse count as serving. In the fourth form it
waited for the dead center's next epoch first, and meanwhile its record of the outage expired.

**Fix.** After `Unavailable`, or `NotFound` for an anchored index or in a log with branches, the client asks every other center at once.
The refusal stands only if each of them refuses; otherwise the error is the retryable `HoldersUnread`. A read by leaf hash at an anchored
index reports absence only with the anchored entry in hand. The path of a fork's winner is requested from mirrors too. In an outage, an
answer that carries its own proof is requested from all centers at once, and a list from the next center if one copy has ended.

**Cost.** Only refusals get slower: one more round trip, or the request timeout while some center is down. In an outage each full copy
sends the batch.

**Tests.** `read_anchored_entry_from_the_mirror_if_its_center_lacks_it`, `report_no_entry_as_lost_while_a_mirror_does_not_answer` and
`reach_the_end_of_the_mirror_of_an_earlier_epoch_during_an_outage` in `orbital-client`.
