# A satellite renamed the file of `node.next_key`

**Found by** an independent tester (a model). With the name `secret.key.next`, the satellite replaced its key file unasked, and could not start again.

**Cause.** Any `KEY.next` counted as a key that a command had generated.

**Fix.** If `node.next_key` names that file, the generated key is `KEY.next.next`, and the operator's file stays.

**Considered.** Refusing the name would stop a satellite with such a configuration at the upgrade.

**Cost.** None.

**Test.** `keep_the_file_of_a_configured_next_key` in `crates/space/satellite`.
