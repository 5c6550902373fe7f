# An empty disk starts from a snapshot

**Problem.** A new disk or mirror fetched from index 0 before it voted. After a year that takes about 8 days, in which the center tolerates only one more fault.

**Decision.** The log already stores its whole state at the end of each span, and all its streams are functions of the records. So a snapshot is one such state, and the new log keeps
the offsets of a whole one, with nothing stored below them. To consensus and the transfer it is one large append. The archiver's thread then fetches the earlier records, encodes them as an append
would, and must arrive at exactly the snapshot's state.

| Question | Answer |
|---|---|
| Is the tree right? | A consistency proof against a root anchor |
| Are the sequence numbers and offsets right? | Five validators of one center send the same bytes |
| Are the skipped records safe? | Each of those five has verified its shard or copy of them. Three are honest, and three shards suffice |
| Can somebody still serve them? | A validator that lacks its own prefix makes no offer |

The last rule makes a hasty replacement of all disks safe. The third disk gets only four offers, and fetches the whole log before it votes.

**Gain.** `measure_time_until_a_new_disk_votes` of commit b63fe625: seven processes with an archive group in directories, segments of 1 MiB, a light load, a test build, and a machine at six times
its capacity. The runs with and without a snapshot alternate.

| Archived entries | Votes, without a snapshot, s | With one | Has every entry |
|---|---|---|---|
| 1.1 million | 4.8, 5.3, 4.3, 4.3 | 1.7, 3.6, 1.6, 1.8 | 8.5 to 9.5 |
| 10.9 million | 21.9, 27.2, 34.7 | 1.6, 2.0, over 4 | 49, 54, over 90 |

The third run at the larger size met a build at a higher priority, and ended at the timeout of 90 s.
The whole log arrives half as fast as without a snapshot, since the fetch is sequential and compares the archive.

| Rejected option | Why |
|---|---|
| Three matching offers | Enough for the state, but two liars and one holder make no record safe |
| Copy the tree, the indexes and the control entries before voting | They are 1.2% of the log, or 1 TB a year, so the time would still grow with it |
| Put the command index into the snapshot | Nothing can verify it. A validator could already anchor without old control entries, for outages of its archive |
| Ask for a snapshot before the log is opened | A new disk has only genesis then, and seven new validators would wait for each other's listeners |
| A second log and replicator for the prefix | The two logs would have to be merged, and peers would need to serve both |

**What failed.** The prefix stalled in its first test: it asked each possible replaced validator, at 4 s per timeout. And the first test of a new disk never saw a snapshot,
because the peers still had the blocks of its whole 8 MiB.

**Limits.** The prefix is fetched one chunk at a time, and a validator cannot serve a part of it. For a new mirror, three validators therefore fetch it over the WAN, and the other four
mostly from them. Copying the indexes from peers, instead of encoding the records again, would end the incomplete period about 80 times sooner for a disk whose archive has survived.

## Conditions of a snapshot

Five validators of one center must offer the same
snapshot, and its tree must be a prefix of the root's anchor. A validator offers one only while it has verified those records, or its shards of them, in its archive,
and can serve them. Without five offers within 10 s, the whole log is fetched first.

The earlier records then follow in the background. Until they are stored, the validator votes and anchors, but offers no snapshot, refuses reads of them and an audit, and
leaves that log's commands to its peers.
