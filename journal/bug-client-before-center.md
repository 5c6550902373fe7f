# A current client logs nothing at a center of 10e8ad4

**Found by** a review of the documented limits. **It is open.** Centers of 59c83e23 are not affected.

**Symptom.** `orbital submit` logs nothing. It used to fail only after its timeout, with "the peer closed the connection". Reads work. Nothing is confirmed, so nothing is lost, and a durable submitter keeps its entries.

**Cause.** Each submission names a [stream](shared-keys.md). A validator of 10e8ad4 cannot decode that, and closes the connection.

| Option, none built | Assessment |
|---|---|
| Omit the stream once validators close the connection | That release reports no version, and a restart looks the same. A wrong guess silently gives up the order and the distinction of processes that share a key |
| Omit it until governance says that all centers are upgraded | Every existing fleet of 59c83e23 would lose those two guarantees until it acts |
| Omit it once the probe below has identified that release | Without a stream, equal entries of two processes have equal leaves and signatures, so honest validators would confirm one entry to both in every such race. That replaces a refusal with a wrong answer |
| Only the client's own center decides | An upgraded center's mirror on 10e8ad4 cannot decode the entries either, so the [order of the upgrade](../docs/upgrade.md) is needed anyway |

**What is fixed.** A submitter now fails at once, and says that the center must be upgraded. After as many closed connections in a row as the center has validators, it [probes the release](bug-connection-resets-blame-release.md) of each further one. Counting closed connections alone would be wrong: a validator at its limit of connections closes them too. `orbital serve` tries each validator once for a
relayed submission, and still reports a temporary failure.

**Tests.** `tell_current_client_to_upgrade_released_center`. `log_entry_of_current_client_at_released_center` is expected to fail. Both need the binary of 10e8ad4.
