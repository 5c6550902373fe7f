# The ground ledger against etcd and Simplex

## Problem

The only comparison was with etcd 3.4.23 on one machine, where seven members share a disk and a round trip costs nothing. At commit `32725c8`
it gave Orbital half of etcd's p99 (8.2 against 16.6 ms; reads 2.2 against 17.0 ms) and ten times its throughput (1,337,000 against 130,000
entries/s; unbatched 114,700 against 11,900). The target is a factor of 2 in p99 and in throughput on seven machines, over etcd and over a BFT peer.

## Result

[The measurements](earlier-measurements.md#comparison-with-etcd-and-simplex) have the medians.

- **etcd:** the throughput target holds, and the p99 target does not. The p99 ratios of the three pairs are 1.52, 0.77 and 1.93, and the p50 is about equal.
  Raft needs one voting phase where Orbital needs two, and a round trip here takes about 3 ms.
- **Simplex:** the throughput target holds at 1,000 Mbit/s, and not without a cap. The p99 ratio is 2.00, and 1.82 to 2.13 by seed, which does not show
  that the target holds: the peer's best proposal interval may not have been found.

## Method

Seven virtual machines with 4 AMD EPYC cores each, and one with 8 for the clients, in one allocation. The network is tunneled, and the tunnel uses the
machines' cores. The median `fdatasync` of a 4 KiB append took 0.7 to 1.6 ms, depending on the machine. Every run started new processes on empty data
directories, in the order Orbital, etcd, Simplex. The workloads are `nominal` for 10 s and `saturation` for 5 s, with `read_rate = 0`, because the Simplex
application has no reads. All three share the code for arrival times and entries, and measure latency from the scheduled send time.

| | Orbital at `15775de` | etcd 3.5.30 | commonware-consensus 2026.10.0, Simplex |
|---|---|---|---|
| A submission is | signed | one transaction, with a key per entry | signed, and verified by every validator |
| Acknowledged after | commit, with fsync | commit, with fsync | finalization; the block is synced before a finalize vote |
| The client verifies | a receipt | nothing | nothing |
| Encryption | all connections | none | between validators |
| Stored as | a Merkle log | a B+ tree | appended blocks, without an index |
| Clients connect to | the client's default | `nominal`: the leader; `saturation`: all members | the leader |
| Submissions in flight in `saturation` | 1,024 | 64 | 1,024 |
| Check | every entry in all seven logs | the key count | each validator's count of finalized entries |

Orbital ran with its defaults, and without a gateway or satellites. The peers' settings came from the trials below.

etcd 3.5.30 is from Debian unstable, and was the newest package available; conda-forge had 3.4.16. The 3.6 and 3.7 lines exist, and were not measured.
It ran with `--max-txn-ops 1024 --quota-backend-bytes 8589934592`, under `orbital-etcd-load --endpoints`.

Simplex orders digests only, so it needed an application, which is not in this repository. That uses Ed25519, commonware's authenticated network, a stable leader
with 4 optimistic views, and blocks of up to 1 MB that the leader sends to every validator. It has no deduplication, block repair or recovery. The
figures describe this application, and are not the library's limit. Malachite was not tried.

## All runs

`nominal`, p50 / p99 in ms. The last column ran after all other runs, so it was not alternated with Orbital.

| Seed | Orbital | etcd | Simplex, proposal interval of 8 ms | Simplex, 30 ms |
|---|---|---|---|---|
| 11 | 18.9 / 29.8 | 17.5 / 45.2 | 104 / 175 | 39.6 / 57.9 |
| 12 | 21.4 / 33.4 | 12.4 / 25.6 | 132 / 386 | 42.1 / 60.6 |
| 13 | 17.2 / 28.0 | 19.0 / 54.0 | 81 / 125 | 41.2 / 59.6 |

`saturation`, in thousand entries/s, with p50 / p99 in ms.

| Cap per server, each way | Seed | Orbital | etcd | Simplex |
|---|---|---|---|---|
| none | 11 | 1,662 (134 / 627) | 126 (69 / 820) | 1,161 (210 / 340) |
| | 12 | 1,722 (130 / 539) | 127 (62 / 1,305) | 993 (250 / 345) |
| | 13 | 1,847 (113 / 766) | 118 (28 / 707) | 1,087 (229 / 341) |
| 1,000 Mbit/s | 21 | 1,780 (121 / 616) | 125 (45 / 945) | 581 (438 / 522) |
| | 22 | 1,632 (142 / 573) | 138 (58 / 964) | 581 (443 / 512) |
| | 23 | 1,716 (124 / 605) | 89 (52 / 807) | 577 (441 / 523) |

- No run had a rejected, unanswered or lost entry. Orbital had no view change, and Simplex no nullified view.
- Throughput counts the time until the last answer, and etcd's last answers came up to 3.3 s late. Over 5 s instead, its runs give 148,000 to 171,000 entries/s,
  which is still about a tenth of Orbital's.
- At the cap, Simplex is at the roofline of a leader's broadcast: 125 MB/s over 6 copies of about 35 bytes is 595,000 entries/s. That ratio measures
  [dissemination](ground-dissemination.md), which an application could also add to Simplex.
- At saturation Orbital's p99 is 4 to 7 times its p50, and above that of Simplex, whose leader has one FIFO queue. The cause was not examined.
- In each Simplex run at least five validators had finalized exactly the acknowledged count 0.7 s after the load. In 10 of 12 runs, one or two were still behind.

## Trials of the peers' settings

Single runs of 3 s without a cap, so small differences are noise. The selected Simplex setting gave 629,000 entries/s here, and about 1,100,000 minutes later.

| Peer | Setting | `nominal`, p50 / p99 in ms | `saturation`, thousand entries/s |
|---|---|---|---|
| etcd | clients at all members; 64 in flight | 22.9 / 50.0 | 133 |
| | the same with 28 in flight | | 125 |
| | the same with `GOGC=400`, and 64; 256 in flight | | 132; 109 |
| | clients at the leader | 15.5 / 37.6 | |
| | the same with `GOGC=400` | 19.1 / 36.8 | 101 |
| Simplex | rotating leader, 4 MB blocks | | 527 |
| | stable leader, no optimistic views; 3 MB blocks in `saturation` | 112 / 172 | 575 |
| | 4 optimistic views, no proposal interval | 148 / 307 | 629 |
| | the same with an interval of 8; 16; 30 ms | 101 / 140; 153 / 213; 71 / 149 | |
| | 8 optimistic views, 16 ms, 500 kB blocks, 2,048 in flight | | 296 |

## Wrong guesses

- **The factor of 2 over etcd's p99 carries over from one machine.** It does not. That comparison also spread etcd's clients over the members, which adds a
  forwarding hop to six of seven writes.
- **One short trial selects the peer's best setting.** It selected 8 ms, which would have given Orbital a p99 ratio of 5.9. Three full runs at 30 ms cut
  Simplex's p99 to a third, presumably because fewer views queue for the journal's syncs. Longer intervals were not tried.
