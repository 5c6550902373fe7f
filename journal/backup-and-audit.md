# Exit 0 means checked

## Problem

`store backup` reported the anchor's size, whatever the location held (faults D2 and D3), and `audit` counted a bad
signature as "unverified" and passed (D4). Both reported their intention instead of their result.

## Backup

| Option | Verdict |
|---|---|
| Compare object sizes | Cheap, but misses a flipped bit and a damaged head |
| Compare every part with the store, and overwrite differences | A store that an insider altered, with valid checksums, would destroy the good backup |
| Upload what is new, audit the backup, and only after a finding audit the store and write the differing parts | Chosen. The printed counts come from the audit. |

The price is that each backup downloads the whole copy. Parts are never shortened, so a stale validator cannot truncate
what a newer one wrote.

A head of another fleet fails to verify, which would have been enough for D2. But so does a damaged head, which D3 must
repair. A separate `owner` object tells the two apart; a released archive, which has none, is judged by its head.

Ground-final records extend the same stream, under a `tail` object with their receipt. The first draft dropped the tail
whenever the validator did not hold it. That would have deleted the only copy of a destroyed center's last entries as soon
as the rebuilt center used the same location. The tail now goes only when anchored bytes contradict it.

## Audit

The old audit learned keys while it scanned, so a record before the last governance entry could always belong to an unknown
key. It now collects the operations first and replays them to the head's registry. If the replay is incomplete, a
signature that matches no key is a finding of its own kind.

Tried on paper and dropped: forbidding a client's old key once its new key has appeared. Validators admit submissions
under their own newest head, so an honest log could break the rule, and would then fail every audit for good.

## What a finding names

| Finding | Cause | Without `--reference` it names |
|---|---|---|
| `checksum` | edited or damaged bytes | the submission; its first entry and the next 4,095 if no intact record follows |
| `signature` | an entry changed by someone other than its author | the submission |
| `branch-signature` | the same in a losing branch, or an entry that the fork's culprits invented. It passes if three running validators of one center, other than the culprits, hold the same bytes. A restore only warns, and `relog` omits the entry. | the submission |
| `unknown-key` | a signature matches no known key, and some governance operations are in no given copy. `unverified_signature_count` counts them. | the first such submission |
| `order` | a submission removed, repeated or moved | the submission |
| `stored-tree` | the store's tree differs from its entries | 256 entries, or the damaged node's |
| `stored-index` | one of the store's indexes differs from its entries | the span, about 1 MiB of entries |
| `receipt` | a ground-final entry or its receipt was changed or removed | the entries after the anchor |
| `anchor` | a change with valid signatures, such as a time or a rewrite by the author | the first differing subtree of the anchor |
| `missing` | the copy ends before the anchor: truncated, stale, or still catching up | the first missing entry |
