# Root heads as differences and chunks

**Problem.** A head travelled with its whole state in one message. With 20,000 principals that was 1,194,535 bytes, above the 1 MiB of a link message and of a frame between validators. The sender dropped it, so a satellite that had missed one operation never caught up, and the root halted at the next failure. Three more things grew without a bound:

| What | Growth | Repeated in |
|---|---|---|
| Handovers | One whole committee per change: 63 kB with 301 satellites | Every head with a registry, every proof, every stored vote record |
| Closed logs | About 0.5 kB per epoch | Every head |
| Verification | Each snapshot verified every handover, behind a cache of 64 heads | Every head, from the 65th change on |

## Options for the registry

| Option | One change | Why not |
|---|---|---|
| Refuse a registry above one message | the whole registry | 648 satellites and 42 centers pass 1 MiB in about 420 epochs, and 140 kB per change is half of a pass |
| A typed difference per field | about 100 bytes | Each new field needs code, and a forgotten one strands a satellite |
| Replay the governance operations | about 300 bytes | They need the state of their block, and the committee also changes without one |
| A Merkle tree of chunks, descended by requests | about 3 kB (estimate) | Several round trips, and nothing for a one-way pass |
| **A difference of the encodings** | see below | The sender must know the recipient's registry |

I chose the last one. The recipient hashes the result against the certified header, so the difference needs no trust and no canonical form. A node computes one step per block that changes the registry, and passes on the steps that it has applied. Without that, a satellite that had jumped over a registry could not serve a peer that has exactly that one. The encoder is 30 lines: libraries such as `qbsdiff` and `fast_rsync` would have put their container formats into proof files, which must stay easy to verify.

The steps are in memory. Storing them would add to a record that is written at each vote, and save only the few chunks below after a sender's restart.

Logs need no difference. A node notes the head at which it first saw each value, and omits those that are not newer than the recipient's head.

## Options for a large transfer

My first design numbered the chunks of one registry, and resumed at an offset. It failed twice on paper. A change of the registry during a transfer of many passes restarts it. And one faulty gateway can spoil the shared buffer in each attempt, since the registry's hash checks only the whole; a buffer per sender would make a satellite with 42 gateways 42 times slower.

Chunks named by their hash, with boundaries from the content (`fastcdc`), solve both. They also make the recipient's own old state a source, so a sender without the steps sends only a list of 16 bytes per chunk and the changed chunks. In a pass the sender does not wait for the request, which only removes chunks from its queue. That wastes a chunk or two, and needs no timer for a peer that cannot answer.

Between validators, and to a gateway, I kept the frames of 1 MiB and sent the same chunks, one batch per heartbeat among validators. Larger frames would have let a faulty peer fill the memory and delay votes. Clients and validators read frames of 32 MiB from the nodes that they dial, which sets the limit of 24 MiB.

A gateway used to send its whole head on each connection, to as many as 294 validators. Now it sends the header, and a validator that lacks more fetches it before it reads the next message.

## Handovers

A handover of format 4 holds the difference from the previous committee, on the wire, on disks and in proof files. A node encodes each received one anew. Otherwise a faulty peer could pad all of them, and the node would pass the padding on for good.

## Numbers

Encoded bytes in the tests `updates` and `large_state`, without the link's overhead. Each head has a certificate with one signer group.

| Case | Whole state | Now |
|---|---|---|
| One revocation; 648 satellites, 42 centers, 420 closed epochs, 20,000 principals | 2,172,130 | 736, with the header and its certificate |
| One new principal, in a pass; 4 satellites, 20,000 principals | 1.2 MB | 660 |
| The same after a restart of the sender | 1.2 MB | 23,084 |
| A handover, 301 satellites | about 63,000 | 531 |
| The head after the 201st committee change | about 13 MB | 1,102 |
| From genesis to 1.2 MB, in passes of 200 kB | never | 7 passes, also if the registry changes before each and a peer sends false chunks; 17 one-way passes |

## Not done

**Past epochs behind a Merkle root.** No message needs it now. It would still save the storage and hashing of 1.9 kB per epoch in every block. A sketch: an operation moves the logs that are closed and ruled on, with their validator sets, into an append-only tree whose frontier is in the state. `records_root` becomes the hash of that root and of the tree of the remaining records, so a record proof keeps its shape. Validators and mirrors store the leaves, and a receipt or evidence of an archived epoch carries its leaf's path.

**Memory.** A verifier keeps every committee whole, since a statement of a satellite may have any past key: about 70 MB for 500 changes of 648 satellites (estimate). A map from satellite to keys would replace that.

**The vote record** still holds the whole state, and is rewritten at each vote.

**A proof file** still grows by one handover per change. Only a newer trust root than genesis would end that.

## Parameters

A head starts from the one that its recipient has, on passes, on the WAN, among gateways and validators, and to clients. It has the difference of each change of the registry and
of each later committee, and only the logs and rejoins that have changed. A node keeps the registry's last 64 differences in memory; without them, it sends the whole registry. A proof travels without
committee changes, and its recipient adds those of its head.

If that exceeds 32 KiB between replicas, or 512 KiB from a validator to its peers or its gateway, the head lists the hashes of chunks of about 4 KiB.
Their boundaries depend on the content, so a change of the registry changes only a few. A replica requests the chunks that are neither in its
own state nor in its store, which lasts until it restarts. A peer that cannot answer gets all chunks, from a random one on. The store has 64 MiB, and evicts from the peer that has supplied the most.

A fleet in format 3 has no differences or chunks. `governance draft` and `submit` refuse an operation that enlarges the registry beyond the limit of a head, and never a removal.
