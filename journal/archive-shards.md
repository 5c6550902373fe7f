# Erasure-coded archives

**Problem.** Each validator archived its own log and two mirrors in full, so every entry was stored 21 times: 587 TB per center and year. The goal was at most 7 copies,
of which no single validator, credential or center can destroy or alter an entry.

**Decision.** A Reed-Solomon code over the seven archives of a center, of which any three rebuild a part of 4 MiB (`reed-solomon-simd`).

- A validator writes only its own archive, and reads the others directly. It needs no peer process and no new message, and the tools work on a stopped center.
- It deletes its full copy once five archives hold shards with the same header. Two of those can be faulty, which leaves three.
- The header has the hash of each block of every shard. The tree could not replace those hashes: it covers no signature, and does not tell which shard is bad.
- The code is systematic, and each of 16 rows is a code word. So a proof reads one block, and three after a loss.
- Parts are uploaded in full first, and become shards when they are released. The newest 11 hours, which a fork or a restore may need, keep their format and code, and an old archive converts by the same steps.

## Against shared write-once objects

The alternative keeps one content-addressed copy per center, and a list of block hashes per validator. Commit b63fe625 has it, with the benchmark `measure_archive_layouts`:
48 MiB of digests in batches of 256, SeaweedFS on loopback, one run of a test build (`opt-level = 1`) on a machine at six times its capacity. Counts are exact, and times only comparable.

| | Full copies | Shared objects | Shards |
|---|---|---|---|
| Copies in three centers | 21 | **3.01** | 7.02 |
| Conversion of a part, per validator: CPU ms | | 13, and a rehash of 87 | 114 with the rehash |
| The same: requests; KiB read; written | | 4; 8,192; 587 | 28; 6,863; 1,370 |
| Scrub of a part: CPU ms; KiB read | only probed | 15; 4,098 | 7; 1,391 |
| Proof of an archived entry: requests; KiB read | 1 | 2; 75 | 2; 98 |
| The same: p50; p99, ms, in turns | 1.6; 8.3 | 3.1; 11.4 | 3.2; 12.1 |
| After the loss of one location | other validators serve | **no validator of the center serves** | 3 requests, 159 KiB, 2.0 instead of 1.5 CPU ms |
| Repair of a part | 4 MiB from a peer | 4 MiB over the WAN, and impossible without one (not measured) | 10.5 MiB within the center, 155 CPU ms |
| Credentials that must be lost to destroy a center's copy | 7 | **1**, unless the server forbids it | 5, or 3 while two archives lag |

Shared objects need 43% of the bytes, and cost the same CPU and latency. They lose on the requirement: in a directory, or under a bucket's administrator, nothing makes an object write-once,
and a fleet without a WAN has no second copy. They would win for a fleet with a WAN, Object Lock and one trusted administrator per center. Shards give 196 TB per center and year.

## Details

| Rejected option | Why |
|---|---|
| Fetch shards from the peers' processes | An audit or a restore would need running validators |
| Hash only the data blocks, and try subsets of shards | It saves 0.15% of the bytes, for a search that grows with the group |
| Download the peers' shards before a deletion | Six times the traffic. An honest peer has read its own back, and a faulty one can delete its shard afterwards anyway |
| Four of seven | 5.3 copies, but a deletion then needs six archives, and a snapshot six offers, which a center with a new disk and one fault lacks |
| A table `[archive]` in the files of `cluster init` | Scripts append that table, and TOML refuses a second one. The group is a key of its own |

**Wrong guess.** The scrub first ended at the validator's released offset. A restored validator has released less than its archive has shards of, so it never rebuilt those.
The test on real processes found that.

**Limits.** Honest copies of a part can differ in a signature, if a client signs twice and a faulty peer passes on the other one. Such a validator keeps its full copy.
A pass over a year's shards takes 80 days. The size of a group is fixed once it has shards.

## Scrubbing and reading

A validator rehashes one shard per second and log, and probes full copies for loss. Each block from another validator's archive is checked against hashes in the own one.
Archived records that the root does not anchor become a losing branch.
