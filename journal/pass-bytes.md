# The bytes of a pass do not grow with the fleet

## Problem

With 648 satellites and no crosslinks, the ledger took 505 kB of a 960 kB pass at p99. Every satellite got every vote, outcome and cancellation, although it could only
return them to a gateway that had them already. Prototypes that dropped this carriage everywhere raised the on-board p99 of `reference` from 10.6 to 12.9 hours.

## Who carries

| Question | Chosen | Rejected, by reading |
|---|---|---|
| Who decides | The gateway, per pass, for both layers. It has the whole plan and sees the WAN | Each layer by itself: two copies of one rule |
| Small fleets | Up to 64 voters flood as before | One rule for all. It detects a partition only after a satellite has crossed it, which lengthens waits to save 15 kB |
| How a gateway sees a partition | A heartbeat of another gateway arrives through a third node | A closed WAN session. One dead gateway would make all others flood, and a silent session would hide a partition |
| If the plan is wrong | Overdue commands and anchors, and the votes of a stalled root, go to every satellite | Trusting the plan: a planner could hide the crosslinks that pass a censoring gateway |
| A satellite that does not answer | No blocks, and the head only if its gate may need it | The usual one-way pass, which repeats 64 KiB of blocks and the whole registry to every dead satellite |
| The inventory | The gateway answers with the items that the satellite has listed. The satellite first names whose data it holds, so the answer costs no scan of the fleet | Set reconciliation: the difference is nearly the whole fleet's data. Only the peer's own items: a former carrier would downlink all that it holds in every pass |

The barrier is unchanged. A direct pass omits cancellations for a target only if it carries nothing for that target, and the satellite has listed none of its commands.

## Blocks and certificates

Once the votes were gone, certificates were the largest part, which I had not expected. A storm makes a block every 20 s. A certificate then has 57 signer groups of 87 bytes, and each new height in a pass brings another.

A satellite cannot take one merged anchor per log instead of the blocks. Its vote counts for every ancestor, and any ancestor can become final by itself. A forked center and a faulty proposer could put
one branch in that ancestor and the other in the tip. Only the hashes at each cut refute that, and those are most of an anchor's bytes. Blocks below a prepare certificate could be skipped, which saves at most half, and needs a tree whose blocks have no state.

So a large fleet has fewer blocks. A fixed 3 minutes would be a large part of the wait of a fleet with dense crosslinks, so the interval is 1/32 of the time that the blocks in flight span.
One prepare certificate per pass was rejected: the commit vote would be older by the length of a pass, about 7% of the wait.

In format 4 a certificate has one number per satellite, and a block omits each anchor's root, start and epoch, which saves 60 of about 265 bytes. General compression was rejected by estimate: LZ4 gains nothing on
sparse bitmaps, and no codec can derive a root hash. The anchors of one block are verified in one batch, with random weights.

## Measurements

One simulation each, with 648 satellites, two phases, no planner and stand-in signatures. A column is the mean kB of the uplinks from p98 to p99.8, without link overhead.
*Polar* is 11 hours of `polar-orbits` without crosslinks, with a storm of 750 burns, and a root wait of 1.6 h. *Storm* is `scenarios/constellation/storm.args`, with a wait of 5.1 h.
*42 centers* is 6 hours of `everyday.args` with that many.

| Kind | Polar, direct passes alone (first 7 hours) | Polar, and blocks 3 minutes apart | Storm, at most 3 minutes, packed certificates | 42 centers, the same |
|---|---|---|---|---|
| Blocks | 82 | 39 | 73 | 244 |
| Certificates | 136 | 11 | 12 | 9 |
| Bundles and outcome proofs | 5 | 5 | 34 | 4 |
| Summaries, heartbeats, heads, inventories | 4 | 3 | 7 | 10 |
| Others' votes and outcomes | 0 | 0 | 1 | 0 |
| p99 of all passes, with overhead | | 60 | 123 | 285 |

I expected 3 minutes to suffice, and the storm refuted that. A satellite with seven passes a day gets nearly every block in flight, so the bytes follow the wait and the rate of anchors, and no longer the fleet.
The limit is now 10 minutes. With 42 centers, 694 anchors were in flight, nearly all periodic, so such a fleet anchors hourly by default. That adds about 20 minutes to a routine entry's root proof, and nothing to a hazardous command's.
**These two changes, the packed blocks and the WAN changes below have not been measured on a whole run.** From the counts above, I estimate 50 to 80 kB for the storm, and 90 kB with 42 centers.

With direct passes and the spacing of blocks, `reference`, `no-crosslinks` and `no-wan` have the same waits and pass sizes as before, to the second and the byte.

## CPU time

| Share of a simulation | Cause | Change |
|---|---|---|
| 10 to 14% | Each poll listed all satellites to count them | The count follows the registry |
| 8 to 14%, then 5 to 7% | Each new head made a satellite flood the plan for its deadline | No leg is computed before the margins of all legs have passed |
| 4 to 7%, then 2 to 3% | A gateway copied its whole store after each pass | It does so after its last open pass |
| 25 to 32% | A gateway polls every session after each input and each frame | An idle courier session returns at once, and one poll asks an idle peer once |
| 16% | Every pair of gateways exchanged inventories every 10 minutes | One peer in turn |

With 42 centers, each anchor, command and outcome also crossed the WAN once per pair of gateways, 770 MB in 6 hours. Now only the gateway of their center or their downlink sends them. Blocks and cancellations are still echoed.
Before the last two rows, the storm's day took 266 CPU seconds and 1.0 GB on an overloaded machine, a quarter of that time in validators. A cache of idle sessions across polls was rejected: a missed invalidation would stall a pass.

A satellite's time goes to pairings, one per block, anchor and signer group. [Performance](../docs/performance.md#space-links) has it. A batch across blocks would save about a quarter more, by estimate.

## Tests

`carriage::` in `orbital-simulator` runs 66 satellites. Its partition fails if gateways ignore indirect heartbeats. Behind its censoring gateway, the command arrives after 14.5 hours, as an overdue one.
`direct_passes::` in `orbital-root`, `wan::` in `orbital-command`, and the delivery model from seed 10,000 on have the rules.
