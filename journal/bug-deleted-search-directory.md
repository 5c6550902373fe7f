# A deleted search directory was never rebuilt

**Found by** an independent tester (a model).

**Symptom.** After `data/search` of a running server was deleted, searches stayed incomplete and the index grew in memory without bound.

**Cause.** Only the start created the directory. A failed write left its entries in memory, and was logged at debug level.

**Fix.** Each write creates the directory. A failed write appends nothing and is a warning. A truncation continues past missing blocks.

**Test.** `rebuild_deleted_directory_and_append_nothing_while_writes_fail` in `orbital-search`.
