# A client accused an honest validator of withholding a head

**Found by** the test `convict_forking_validators_whose_second_branch_follows_a_root_final_entry`, in one run of the whole suite. Honest validator 5 "withholds the head that its proof names".

**Cause.** With witness votes, a client asked for the head and then for the witnessed anchors. A final head that reached the validator in between replaced the anchors that it covers, so the
client got neither. That run kept no node logs: the cause comes from reading, and the new test shows that it has this effect on the session.

**Fix.** After the anchors the client asks for the head again, and repeats both while its head advances. Only verified heads advance it, so a faulty validator cannot prolong the loop.
Asking for the anchors first does not work, since they are verified under the head's committee.

**Cost.** With witness votes, one more round trip per fetch of a head. No format changes.

**Test.** `fetch_head_that_replaces_witnessed_anchor_between_two_requests`.
