# The ground's account of commands

## Problem

Reports came from one center's log, under the newest registry, through an index that forgot.

| Steps | Result |
|---|---|
| B3: another center logs the outcome | `executed` at neither center |
| B4: rekey or revoke an approver, or retire the satellite | 202 of 202 executed burns had one signer and were unauthorized |
| B5: 65,536 unsigned commands, or 16 replays of `accepted` | the burn was not found; `executed` read as `accepted` |
| B6: cancel before approval | no trace, and approval succeeded |
| A4: wipe a satellite that has accepted a burn | `accepted` for ever |

Reading the code confirmed two suspicions and found three more faults. Outcomes were sorted by time, so a later
`wrong-incarnation` replaced `executed`. Any satellite's outcome for an invented identifier evicted a history. Signers were
printed from unverified principal numbers. One gateway could claim at any time that a window had ended. The HTTP server
cached a report for good at its first terminal outcome.

## The validators' index

| Option | Assessment |
|---|---|
| A quota per author, evicting its own oldest entries | A gateway could still evict the `executed` that it had logged |
| A quota, and a scan of the disk for evicted entries | One flood would make every lookup a scan |
| Index only entries whose signatures verify | After a revocation and a restart, old commands would vanish: B4 again |
| Fingerprints per segment, deduplicated at each query | About 8 bytes per entry by estimate, but replays are then read and verified at every lookup |
| **No eviction; one slot per command, kind, owner and content** | Chosen. 140,000 entries added 7.3 MB, or 53 bytes each |

## Memory under a flood

Without eviction, one operator could grow the index, the open commands and the HTTP server until memory ran out.

| Option | Assessment |
|---|---|
| A rate limit at admission | Slows the growth, and does not bound it |
| An embedded database | Its durability is of no use for data that each start rebuilds |
| **Index, and offsets of mirrored proofs: sorted runs in unlinked files** | Chosen. The sets only grow, so there are no tombstones |
| Spill the open commands too | Each new gateway connection would still build a bundle for every one |
| **Open commands: a share per principal, and a spilled queue beyond it** | Chosen. No valid command is dropped |
| **Server: evict the principal's own oldest orders** | Chosen. Refusing the newest would hide an honest operator's current commands once it had 100,000 |

One operator logs signed commands at one center; a test build at a load average above 100; anonymous resident memory in MB.

| Commands | 100,000 | 150,000 | 250,000 | 400,000 | 700,000 | 1,000,000 |
|---|---|---|---|---|---|---|
| The finality machine alone, with real files | 9.4 | | | 9.5 | 9.6 | 9.6 |
| A validator process | 152 | 180 | 213 | 206 | 250 | 279 |
| `orbital serve` | 253 | 355 | 366 | | | |

The validator process still gained about 90 bytes per command after 250,000. The machine alone is flat. The queue of control
leaves in front of it was unbounded, and grew once the machine was slower than consensus; they are now read from the log in pages.
With that, a validator took 273 MB at 250,000 commands, and 256 to 278 MB from there to 1,000,000. The machine took 28 µs per command over the first 100,000 and 200 µs over the last, since each insertion reads every
run. Mirrors were not measured under a flood, and their list of governance operations for archives is still unbounded.

## The registry of a command's time

Root blocks have no time, and nodes keep no old registries. Storing each registry with its head would not cover existing
data. Replaying logged operations does, and the head's registry hash verifies the result. The first guess was one operation
per sequence number. But two valid operations can compete, and the log does not say which won, so the replay is a search.

"The registry at the time of logging" is not enough either. A satellite learns of a revocation hours later and rightly runs
a command in between. A fixed grace period fails in a long root outage. So a command that its target admitted is judged under
the closest registry that authorizes it, and a signer whose key had been removed is marked.

## Proving completeness

| Option | Assessment |
|---|---|
| A quorum of validators vouches for a list | Not checkable offline, and a hacked center is the case that matters |
| Every leaf of the period | 12 billion per center and week at full load |
| **The satellite's outcome chain, with root-final proofs of its links and of the orders** | Chosen: 4.8 kB per command |

Author and verifier run one function that derives the summary and selects the evidence, so an added entry is an error and a
removed one is a gap. Tests reject all 1,059 single edits of a 10-entry file, and each of its 1,023 proper subsets shows a gap
when the summary is derived again.

Two things that the first design missed:

- The holder of a satellite's replaced key could sign a head that ends the chain early. Such statements now need the hash
  chain to a valid key.
- A link is timed a few milliseconds after its outcome. Selecting by the link's time passed every in-memory test, and on real
  processes listed a command from before the period; at the other end it would have omitted one from a "complete" list.

A second reading found two files that omitted a burn and verified as complete. The subset test had missed both, because all
its clocks were right. A statement's time was the lesser of the satellite's and the entry's, which is safe at the end of a
period and unsafe at its start: one center that logs a link with an old time, or one start with the clock behind, supplied a
false "last statement before the period". The start now needs both times. The chain's first link is exempt, or no period could
include the commands of the first pass, which run before that link is logged.

Reports accepted any key that a satellite ever had, so a leaked and replaced key could set any stage. Ignoring replaced keys
would turn all earlier outcomes into `outcome-unknown`, so reports now use the key at the time of logging, as proofs do. The
index had treated a link that was signed again as a repetition; its slot now covers the signature. Separately, 12 owners of
forged outcomes made an answer of 1,250 entries, which a validator truncates at 1,024.

## Speed

A list of 10,000 commands at six centers reads 70,000 entries, each with its own proof, and took 8.8 to 11.3 s in a test
build. With the machine overloaded it took 14 to 18 s, and pages ran into the 10 s timeout. Every validator of the quorum was
proving the same entries in the same order; each now takes them in a random order. The HTTP server first verified signatures
under a lock on which runtime threads waited, and now does so on a blocking thread.

Neither change was timed by itself, because the machine's load varied more than tenfold between runs. The benchmark now has two
centers: with six, the validators' copies of other centers' control entries filled more than 8 GB.

## Bounds

A validator finds a command's entries in an index that evicts nothing. Repeated entries
are not indexed. For one command, an answer holds at most the 4 oldest and 4 newest entries of each kind from each client or
satellite, and those with valid signatures count separately, so nobody can displace another's entry. In an answer of over
512 entries, those shares shrink.

The index is stored with a checkpoint, from which a start continues. While the disk is full, new items stay in memory.

A validator hands gateways at most 32,768 open commands of one submitting principal. That principal's later commands wait in log order until
earlier ones end; cancellations and the commands of other principals do not wait for them. In a full share, a new command first replaces the
principal's oldest expired or unauthorized one, which is then never delivered. Validators refuse an excess of cancellations instead.

What one gateway logs about one principal's commands, or about unknown ones, takes at most twice that principal's share of the HTTP server's memory.

- A proof takes memory for what the satellite has signed since the start of the read, and for the orders that ran: the file's
  content. Any other order for it takes 48 bytes, and a repeated or forged statement none. `command history` holds its whole list.
- A flood still takes disk space, since a log deletes nothing.
- `history --from`, `campaign list` and a draft of an operation skip the old entries that three validators say they do not need, and look up the older
  commands that they meet. In format 3 they read all. A proof reads its period with 3 days on each side, and further only to close a gap.
