# A root vote counts for its ancestors

## Problem

The proposer streams blocks, and a block needs about five hours to become final. With a block every ten minutes, about
30 are in flight. Each needs 62 signatures (31 satellites, two phases), and a pass should spend at most 96,000 bytes.

## Options

The sizes are calculated, not measured. Measured pass sizes are in [performance](../docs/performance.md#root-finality).

| Option | Vote bytes that a node carries | Verification | Drawback |
|---|---|---|---|
| One signature per satellite, phase and block | up to 30 x 62 x 48 = 89 kB | up to 1,860 signatures | fills the budget alone, and ten times over at 301 satellites |
| One aggregate per block and phase, merged in flight | 60 x 52 = 3 kB | one pairing each | two aggregates that share a signer cannot be merged under a bitmap, and flooding makes nearly all of them overlap |
| The same with a count per signer | 60 x (48 + 31 counters) | one pairing each | counts double with every merge along a cycle |
| **One vote per satellite and phase, valid for all ancestors in the view** | 62 x about 56 = 3.5 kB | 62 signatures | a certificate mixes votes for different blocks |

## Decision

Cumulative votes. Within one view a satellite's votes lie on one chain, and a commit vote for a block is allowed as soon
as a descendant is prepared. So a vote for the tip says exactly what separate votes for every ancestor in that view would
say, and the safety argument does not change. Vote traffic no longer depends on the block rate.

The cost is in the certificate: it must prove that each voted block descends from the certified one. Carrying headers
would take about 220 bytes per block. Instead the block hash is computed in two steps,
`H(epoch, view, height, parent, H(content))`, so that each descendant costs its 32-byte content hash. The aggregate
covers one message per distinct height, and verification takes one Miller loop for each.

## A mistake avoided on paper

The first layout named the certified block by `(view, height, hash)`. If no honest signer voted at exactly that height,
nothing tied `view` to `hash`: a certificate from view 5 could claim that the last block of view 4 was a block of view 5,
and raise locks wrongly. The certificate now carries the block's parent and content hash, and the verifier recomputes the
hash. That costs 32 bytes.
