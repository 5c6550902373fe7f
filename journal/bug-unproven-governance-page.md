# An unproven governance entry read as absent, and a repeated page never ended a lookup

**Found by** an independent reviewer (a model), by reading. Both were reproduced with scripted validators.

**Cause.** Three loops paged governance entries. Only one rejected unproven entries and repeated pages, and none had an overall deadline. Any failure on a closed log counted as no operation.

**Fix.** `GovernanceListing` is the only loop. It has one deadline, counts distinct entries, and yields a whole list only through `require_complete`. An unread closed log leaves its center unread, unless the gateways hold no unknown operation. All views of pending operations come from `read_pending_governance`.

**Cost.** A log with more governance entries than one request timeout can prove counts as unread, until the session has cached them.

**Test.** `crates/client/client/tests/client/governance_reads.rs`.
