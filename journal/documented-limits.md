# Which documented limits are faults

## The problem

The docs listed wrong results, leaks and unfair shares as limits. We reread each "Limits" list, searched the other pages for caveats, and asked
of each: does it give a wrong result, lose data, leak, grow without bound, or let one principal use up what others need, under defaults? Those of
the gate and of the mission gate have their own entries. A limit stays only with a reason why no design avoids it, or if it costs only time.

## Fixed

| Limit | What it did | Now |
|---|---|---|
| An order that was handed over by other means can be approved | So could an orphaned burn that no validator held any more | An approval needs a logged copy |
| A subscription that resumes after a ruling misses it | A silent gap, also after an ordinary fork, and after an orphaned closing entry | A cursor names the returned trees |
| Validators refuse a revoked key at once | A logged submission read as unknown, and through a relay as invalid | The key gets its receipts until the revocation is root-final |
| Python has only receipts | It lost entries with their center | It binds the durable submitter |
| Connections per key are not limited | One key could take every socket, with 64 responses of 1 MiB on each | Half of the free connections, and 512 requests per key |
| 512 requests, 64 subscriptions, 4 proofs per server | An auditor's token could take all of them, and keep any number of unread responses and connections | Half of the free ones; a response counts until it is sent |
| The HTTP server is one uploader | One operator's 16 images blocked all others for 30 days | The relay names the uploader |
| The 256 first deadlines are forecast | One operator's commands switched off the others' alerts | Authors take turns |
| A history proof holds all that it reads | One operator's orders, or one gateway's forgeries, filled the server's memory | Only the satellite's distinct statements, and the orders that ran |
| Repeat an audit on a stopped validator | With retention, a long audit or backup called an intact log altered | A reader that misses a segment reads the manifest again |
| A restore needs disk for the whole log | It could not succeed once retention mattered | It releases segments as it goes, if the source is its own archive |

After 20,000 unapproved orders of 4 kB for one satellite, `command history --proof` peaked at 501 and 506 MiB before the change, and at 52 and 44 MiB
after it (alternating runs; a release build before, a test build after).

## Unavoidable

| Page | Limit | Reason |
|---|---|---|
| guarantees, client | Nobody acts on a root block that has not arrived; a command may run during a later outage; an offline proof is as old as its head | No message, no knowledge |
| guarantees | Five faulty validators withhold data; evidence names a wiped validator; over 10 dead satellites stop the root; a retired quorum's keys forge | Outside the fault model, and indistinguishable from a case inside it |
| guarantees | An orphan without a holder has no proof file; the winner's hashes are needed | The data exists nowhere that the client reaches |
| audit | Entries after the newest receipt; a rolled-back copy passes without `--profile` | Nothing else is signed, or known offline |
| audit | An earlier key's signature passes | An honest center accepts the key until the revocation arrives. Any deadline would convict a center that was cut off |
| audit, mirrors | Without a WAN, a destroyed center loses what no archive has, and old disks can go undetected | No other copy exists |
| audit, mirrors, command-history | Trees, control copies and floods take disk for good | A log deletes nothing. Throughput is shared fairly, and governance revokes a flooding key |
| command-history, outcomes | The period is by the satellite's clock; a compromised satellite omits a command; a lost disk loses its last links | The satellite is the only witness |
| governance | A readmitted satellite may count as faulty; a signed draft stays valid | Its votes are gone; the root cannot date a signature |
| console | A compromised server can read the key | A browser runs what it is sent. The CLI needs no server |
| http-api | The completeness of a search rests on the server; floods without a token need a firewall | `read_entries` proves completeness; an anonymous sender has no share |
| links | The modem's packets are not authenticated | Frames are, so a forgery only costs a pass, as jamming does |

## Avoidable, but kept

Each costs time or work, or affects only its own principal.

| Limit | Why it stays |
|---|---|
| Certificates are compared by sample | Every receipt would cost a round trip. The anchor exposes the branch in any case |
| Processes that share a key, and a principal's 32,768 open commands, delay that principal | No other principal waits |
| A faulty validator, leader or proposer adds bounded delay | A shorter timeout would replace honest ones |
| A damaged page of the command index is refused until a restart | The other six validators answer |
| A losing branch is neither scrubbed nor archived | It is checked on each read and held by several validators, and `relog` copies it into a log that is |
| `control/` is not audited | Each reader verifies its proofs, and the audit names it |
| A reassigned mirror continues until its directory is deleted | It may be the only copy |
| An order takes 48 bytes during a history proof | A second pass would avoid that, and double the time of every proof |
| A validator has 512 slots for handshakes, which anonymous sockets can fill for 5 s each | Open connections are not affected. Eviction would only raise the rate that it takes |

Undecided tails, and a burn that anchors unmirrored entries, are judged in [witness-votes](witness-votes.md) and [mirrored-anchors](mirrored-anchors.md).

## Cursors

| Option | Verdict |
|---|---|
| Wait at an undecided tail | It can last for ever |
| Rewind on every resumption after a ruled epoch | The root keeps neither the time of the ruling nor the earlier size, so each restart would repeat the whole epoch |
| Rewind if a losing branch covers the position | Needs a validator that still holds it, and never ends for a reader of the winner |
| The last leaf's hash, as Python did | A hacked center can alter one entry and keep all later leaves |
| **The returned tree of each log that a ruling can change** | Chosen. One comparison covers a lost branch, a skipped tail and an orphaned closing entry |

A root per entry would cost a dozen hashes per event. All entries of a batch share its final tree instead, and a resumed subscription reads up to
that tree before it returns anything. The price is a longer event identifier, which a program that parsed it as a position must now cut at `~`.

## Receipts for a revoked key

The connection used to stay open for 500 ms, but a client leaves a silent validator after 100 ms. The first design accepted the key and refused
its reads. A session shares read connections among its keys, so the revoked one would have broken the reads of the others. A separate service,
which only a submitter with signed submissions dials, has no such effect, and old clients see no change.

The ledger's page said that only two refusals are final, while the client's said that a refused submission is not logged. The client now looks
it up first. If it is absent and its key is revoked, the result is unknown, because a block with earlier votes can still commit.

## Found by rereading the code

- A refused cancellation silenced every alert of its burn, which was then about to run.
- A server kept the status of entries that it could not read again, so it offered an orphaned campaign for approval.
- A search kept a lost branch's rows if the epoch ended on another branch without evidence. It then missed the winner's entries.
- Lists were complete despite an undecided tail, and alerts despite an eviction. Each change of a branch left an index on disk.
- Wrong guess: marking the center of an undecided tail as unread in every report seemed cautious. It would have withheld every forecast for good.
