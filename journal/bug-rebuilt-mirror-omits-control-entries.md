# A page of control entries had gaps while a mirror was rebuilt

**Found by** a test: random seed 7001372.

**Symptom.** A list of the control entries of a destroyed center's closed log omitted a root-final entry that two centers held.

**Cause.** Five validators of a rebuilt mirror had not copied the entries yet, and their empty lists made a quorum. The other two listed 116 entries, which the client
proves in random order. The quorum ended the query with some of them proven. The client returned that subset, by the exception for logs that may have branches,
where a contested or orphaned entry can be on a single validator.

**Fix.** The exception does not apply if a proven entry is root-final. The client then requires three lists with entries, as for any other log.

**Wrong guess.** A gap in a control copy. Every list that was not empty began with the entry.

Contested and orphaned entries [needed a further fix](incomplete-copies.md).

**Cost.** One more query in this case.

**Test.** `list_every_control_entry_of_a_destroyed_center_while_its_mirror_is_rebuilt`.
