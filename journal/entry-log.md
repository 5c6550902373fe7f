# Entry log layout

**Problem.** A log reaches 430 million entries in one root gap. It needs proofs, a permanent `(client, sequence)` lookup, a
restart in under 2 s, repair of any byte, and a rollback that does not depend on its length, in bounded memory and at most
64 bytes per digest.

**Decision.** One stream of records is the truth. One pure function (`log/encoder.rs`) turns a state and records into the
bytes of every stream, and the state is stored about once per megabyte. Scrubbing, repair, verifying an archive and finding
the state at a fork are all "run the encoder from the snapshot before". There is no second code path that could disagree
with the appender, and a test can demand that repaired files equal the originals byte for byte.

## Options that were not built (reasoned, not measured)

| Question | Option | Why not |
|---|---|---|
| Lookup | an embedded key-value store | a random write per submission, a second crash-recovery protocol, and no cheap rollback |
| Lookup | skip pointers from each record to the client's earlier ones | 16 bytes per record, and repair would need the pointers of records outside the damaged span |
| Lookup | **each client's next sequence number in every snapshot** | chosen: sequence numbers are consecutive, so a binary search finds the span. It costs nothing per append |
| Restart | scan the tail for a torn write | a torn tail and a flipped bit look alike. With the manifest as commit point there is no tail, and the write-ahead log covers the gap |
| Rollback | truncate and copy the suffix aside | 15 GB to copy |
| Repair | a digest per byte range, raw bytes from peers | fails when the digest is what is damaged, and hashes everything twice |

## Figures

The first full-size run, on the shared development machine (load average 6 to 11) and before batched hashing: search
3,600 bytes and 5.6 ms, rollback 14 ms, restart 1.1 ms, proof p99 1.1 ms, 178 MB resident, 35.8 bytes per entry, 3.4 million
entries/s. Every target was met by a factor of 3 to 1,000, so the search stayed a plain 16-way descent and the fetch stayed
sequential (2.4 million entries/s; overlapping request and append would gain perhaps half, not measured).
[The measurements](earlier-measurements.md#fork-resolution) have the figures.

The same benchmark while other work kept the load average between 66 and 217. The late fork is
`--entry-count 100000000 --fork-index 97000001 --winning-count 99000000`. Two of the three runs missed the proof target (6.8 and 7.7 ms).

| Figure | Target | Under load, worst of 3 runs | Late fork under load, 1 run |
|---|---|---|---|
| Search, bytes and round trips | under 100 kB | 3,600 in 7 | 3,280 in 7 |
| Search | under 1 s | 46 ms | 10 ms |
| Rollback | under 1 s | 49 ms | 48 ms |
| Restart | under 2 s | 17 ms | 10 ms |
| Entry with proof, p99 | under 5 ms | **7.7 ms** | 2.4 ms |
| Resident memory, both stores | under 512 MiB each | 179 MiB | 178 MiB |
| Fetch of the winner, without signature checks | | 13.6 s | 1.3 s for 2 million |
| Append, one thread, entries/s | | 2.9 million | 2.8 million |
| Disk per entry | at most 64 bytes | 35.8 bytes | 35.8 bytes |

## Bugs and wrong guesses

- **A group of 256 leaves is not small.** Recomputing the bottom 8 levels per group costs 9 kB for telemetry. With 60 kB
  entries a group is 15 MB, and each read rehashed all of it: catch-up fell to about 5 MB/s and anchoring took a whole core.
  A process test with large entries found it. Storing the leaf hashes of large groups would have put up to 8 kB in every
  snapshot. A *mark* every 32 KiB stores the 8 or fewer hashes that are needed to resume, and costs nothing for batched telemetry.
- **A consistency proof accepts a truncated submission.** A peer could drop the last entries of a chunk's last submission.
  The leaves are a true prefix, but the log could never continue. A chunk now proves that the next leaf has position 0.
- **The winner may extend the last common submission.** The rollback therefore ends before the record that holds the last
  *common* entry, not the first differing one.
- **Rolling back early convicts an honest validator.** The first plan was to set a branch aside as soon as it contradicts a
  root-final anchor. While the epoch is open the validator would then sign on the winner too, and be in both certificates of
  fork evidence. It now waits until the root closes the epoch, and stores that ruling before it touches the log.
- **The tree does not cover signatures.** A peer can supply true entries under false signatures, and the audit would blame
  the store. Requiring three identical copies fails after a fork, when two honest validators may hold the winner. Requiring
  valid signatures fails after a key rotation. The validator takes the copy with the fewest failures.
- **Repair never succeeded in the disk-fault workload, and the workload still passed.** It only warned about unrepaired
  entries. The Byzantine test wrapper, which runs around all seven validators when the fault names the leader, took repair
  connections for client connections and closed them. After the fix the same workload repaired 12 spans and left none.
