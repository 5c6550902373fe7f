# Two shortcuts that were rejected at the start

The figures here come from the design study that preceded the code. **None was measured with this code base.**

## One voting phase on the root

A trip to 21 satellites and back takes about 2.6 hours on the `reference` plan, so a single phase would halve the wait
(2.6 h at p50 against 4.9 h). The idea was to let a certificate from the ground stand in for the prepare votes.

It fails when the ground equivocates. Fifteen satellites vote for one block and sixteen for another. With ten Byzantine
satellites, either side may have reached 21 in secret, so no later view can pick one safely, and the root stops for good.
This is the known bound for one-phase agreement, n >= 5f - 1; we have n = 3f + 1. A repair block that merges both sides
restored progress, but a model check found it reverting a final block. A fast path that needs all 31 votes is safe, but
waiting for the last satellite takes 5.4 hours: longer than two phases with 21.

So the root has two phases, and the work goes into adding nothing on top of them. A larger quorum with an endorsement by
every gateway later made one phase possible beside the two ([fast-path](fast-path.md)).

## An existing consensus crate for the ground ledger

The best candidate was commonware-consensus 2026.10.0 (Simplex), with seven durable processes:

| Observation | Value | Our need |
|---|---|---|
| Latency with empty blocks, p50 / p99 | 11 to 13 / 15 to 23 ms | 3 / 6 ms under load |
| Disk syncs per view | 8 | at most 2 |
| Stall after a leader is killed | 115 ms | 60 ms |
| After its journal was deleted | signed a second payload for the same view | must never |

The last row decides it: recovering from an old or empty disk is part of the voting rules and cannot be added from
outside. A bare two-phase loop without view change reached 2.5 ms at p50, which showed that the target is within reach.
Malachite and CometBFT were not tried. Everything around the core (TLS, signatures, hashing, encoding) comes from libraries.
