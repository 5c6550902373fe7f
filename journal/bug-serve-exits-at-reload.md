# `orbital serve` exited at a reload if a file was unreadable

**Found by** an independent tester (a model), by reading.

**Symptom.** New addresses in the profile ended the server if its opportunities, TLS files, key or clock could not be read at that moment.

**Cause.** A reload stopped the old server, and then repeated the first start, with its fatal errors.

**Fix.** The old server runs, and warns, until the files of the new one load. The opportunities are read for each answer, so only the first start requires them.

**Test.** `test_keep_serving_through_reload_with_unreadable_files`, with the key and the opportunities.

**Cost.** The files are read twice. One that vanishes between those reads still ends the server.
