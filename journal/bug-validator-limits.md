# Three limits of a validator that needed an operator or let one party take everything

**Found by** reviews; the first two were listed in [documented-limits](documented-limits.md) and docs/protocol/storage.md.

| Effect | Fix | Test |
|---|---|---|
| A validator whose three copies of a manifest were beyond repair did not start until its disk was emptied | It keeps the log's files under another name, and fetches the log again. The write-ahead log and the other epochs stay | `fetch_log_again_whose_manifest_is_beyond_repair` |
| Anonymous sockets could fill all 512 handshake slots of a listener | When none is free, the address with the most gives up its oldest. Among connections of one address, only a handshake older than 1 s yields | `admit_other_address_while_one_holds_every_slot` |
| A validator's key, also a replaced one, could open any number of transfer connections | 128 per key | `bound_transfer_connections_of_one_validator_key` |

Evicting the oldest handshake regardless of its address would only have raised the rate that a flood needs. A flood still delays clients that share its address.

**Cost.** A connection that finds no slot is closed instead of waiting in the listen backlog, and its client dials again. A damaged log takes disk space until an operator deletes it.
