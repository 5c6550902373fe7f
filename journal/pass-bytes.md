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
one branch in that ancestor and the other in the tip. Only the hashes at each cut refute that, and those are most of an anchor's bytes. Blocks below a prepare certificate cannot be skipped either; see below.

So a large fleet has fewer blocks. A fixed 3 minutes would be a large part of the wait of a fleet with dense crosslinks, so the interval follows the time that the blocks in flight span.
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
A whole storm then had 90 kB, and 42 centers 169 kB, where I had estimated 50 to 80 and 90.

With direct passes and the spacing of blocks, `reference`, `no-crosslinks` and `no-wan` have the same waits and pass sizes as before, to the second and the byte.

## From 90 to 50 kB

A gateway traces each message's tags and size (`ORBITAL_LOG=orbital_relay::relay=trace`). Of the 82 kB of messages in a storm's passes around p99, blocks were 52,
outcome proofs and bundles 15, and certificates 9. Such a satellite gets two sweeps of anchors, about 150. Each needs two signatures, its own and its
endorsement's, and the hashes of its range: about 105 bytes plus 32 per hash, where it took 315. So the hashes were the part to cut.

The rows are cumulative, for `storm.args` with seed 7311 and witness votes. The first 13 hours are harsher than the whole day.

| Change | Blocks; certificates, kB | p99 of 13 hours | p99 of the day |
|---|---|---|---|
| Before | 52; 9.2 | | 90 |
| Endorsements, content hashes and descendants omitted, and periodic anchors aligned within a quarter of their interval | 34; 4.2 | 67 | |
| Proofs against the head on board | 36; 5.0 | | 55.5 |
| `anchor_delay_ms` of 30 s | 33; 4.3 | | 51.0 |
| The interval follows the uncertified blocks | 31; 3.9 | | 49.6 |

The margin is 1%, on the seed that I tuned with. The p99 wait for a burn's proof went from 10,088 to 10,093 s, and its median from 9,026 to 9,088 s. One more burn of 616 is late.
Telemetry waits 6 minutes longer at p99. With 42 centers the alignment matters most: blocks fell from 124 to 61 kB, and p99 from 169 to 90.

| Rejected | Why |
|---|---|
| Hourly anchors with 6 centers | They save 8 kB of 63, and cost telemetry 10 minutes more |
| Skipping the blocks below a prepare certificate | It would halve the blocks. But a later view can dispute a log at any skipped cut, and a denial needs the range from there to the cosigned checkpoint. A merged range does not yield it, so the satellite could not deny, and the tail would stay undecided |
| Signatures only on each log's last anchor | Any block can become the final head, whose state must hold a valid certificate |
| Validating a random sample of blocks | With a third Byzantine, each satellite must still check more than half |

**The wait.** The flown passes allow a p99 of 2.74 h without the planner and 2.26 h with it; the protocol adds 2.2% and 3.7%. The planner flies 4,670 passes a day and a quorum is
433, so a steady sweep takes at least 2.23 h. Only more passes reach 2 h. Shorter block intervals could gain 5 minutes, for more bytes and pairings.

## Crosslinks and launches

One planned crosslink used to make a satellite get every vote and outcome. Those are bound for the ground, so an uplink never shortens their path. Such a satellite now gets only the commands that
the plan routes through it, and lists what it holds first, so no gateway's inventory reaches the cap of 8,192 tags.

| Shape `random` | Pass p50; p99, kB | p99 wait for the proof, s | Simulator, GB |
|---|---|---|---|
| 648 satellites, 10 hours with a storm | 26; 401 to 7; 146 | | 4.6 to 0.9 |
| 150 satellites, 2 days | 28; 229 to 16; 137 | 11,206 to 11,200 | |
| The same in two phases | 24; 202 to 14; 133 | 20,518 to 20,594 | |

The rest is routed commands and their outcomes. Crosslinks still carry single votes, so a fleet with many crosslinks per sweep floods those; it would need aggregates. No such fleet has run at this size.

`launches.args` ran its four days without a violation and with all 752 timed burns on time, at 103 kB. It showed that readiness signatures, and anchors during a committee change, went to every
satellite: 8 kB per pass on average. Both are now withheld. Its largest passes repeat the whole registry to dead satellites. Its p99 wait is 7.2 h, because each committee change pauses the root.
A verifier keeps each 16th committee, of 136 kB, and rebuilds the others from their handovers.

## A satellite's CPU time

A temporary build simulated 16 hours of the storm with real signatures, and summed each satellite's thread CPU time from one pass to the next, without disk writes. The machine had several runnable threads per core.

| Build | p50; p99, ms |
|---|---|
| With batches (13 hours) | 102; 274 |
| And proofs against the head on board, and fewer blocks in the first two sweeps | 95; 154 |

A batch has a weight per signature, and one Miller loop per set of keys that sign the same messages. Anchors and endorsements below a prepare certificate are not verified at all.
I expected the blocks to dominate, and certificates did: 43% now, against 41% for the batches and 9% for heartbeats. A certificate needs a pairing per voted height, about 16, and a pass has five:
one of each phase, and their successors while it lasts. Passes at p99 have ten. Withholding successors would save about a sixth at p50, but the gate waits for the head of its briefing and for a burn's
witnessed block, so a mistake would cost a burn one pass. Caching Miller loops was rejected by estimate: most groups change with each block.

## The simulation's CPU time

| Share of a simulation | Cause | Change |
|---|---|---|
| 10 to 14% | Each poll listed all satellites to count them | The count follows the registry |
| 8 to 14%, then 5 to 7% | Each new head made a satellite flood the plan for its deadline | No leg is computed before the margins of all legs have passed |
| 4 to 7%, then 2 to 3% | A gateway copied its whole store after each pass | It does so after its last open pass |
| 25 to 32% | A gateway polls every session after each input and each frame | An idle courier session returns at once, and one poll asks an idle peer once |
| 16% | Every pair of gateways exchanged inventories every 10 minutes | One peer in turn |

With 42 centers, each anchor, command and outcome also crossed the WAN once per pair of gateways, 770 MB in 6 hours. Now only the gateway of their center or their downlink sends them. Blocks and cancellations are still echoed.
Before the last two rows, the storm's day took 266 CPU seconds and 1.0 GB on an overloaded machine, a quarter of that time in validators. A cache of idle sessions across polls was rejected: a missed invalidation would stall a pass.

With 42 centers, a gateway also compared all votes for each peer after each anchor and vote (5 to 8%), and looked for witnessed anchors in every poll (6%). Satellites flooded the plan for a deadline that a
cheap bound excludes (4%). Without those, and with the courier's changes, the first 12 hours take 284 CPU s instead of 388. The profile is now flat.
Still quadratic in centers: the sequencer's votes and shares, summaries on the WAN, and heads and proofs between all gateways and all validators.

## Tests

`carriage::` in `orbital-simulator` runs 66 satellites. Its partition fails if gateways ignore indirect heartbeats. Behind its censoring gateway, the command arrives after 14.5 hours, as an overdue one.
`direct_passes::` and `packed_blocks::` in `orbital-root`, `wan::` in `orbital-command`, and the delivery model from seed 10,000 on have the rules.

## What a direct pass omits

A direct uplink has:

- others' votes and complaints only once the head has stalled for 6 hours;
- pending anchors and readiness signatures only 10 minutes after their block was due, or if a satellite proposes;
- others' commands only after 12 hours without an outcome, up to 12 KiB, with their cancellations and outcomes, and the proofs that a heartbeat link has requested for as long;
- an inventory of only what the satellite has listed;
- root proofs without a head, in format 4. The gateway extends each path to the head that it has just delivered, for which the root has the link for up to 96 KiB. A satellite that lacks that head says so, and gets the whole proof in the same pass;
- for a silent satellite no blocks, and the head only for a command or a changed registry.

Crosslinks carry the votes and outcomes that are on their way to the ground. The sign of a WAN partition is a gateway's heartbeat that arrives through a third node.
Gateways echo no commands, outcomes or anchors; an inventory to one peer every 10 minutes, and summaries, repair omissions. In format 4:

- An anchor ends at the best-aligned size in the last quarter of its interval, and after every hazardous command. That needs fewer hashes.
- Blocks and certificates omit what follows from the receiver's blocks.
- A receiver verifies consecutive blocks in one batch, within 30 s. Up to a block with a prepare certificate it skips the signatures of
  anchors and endorsements, which honest voters have verified.
- A plan update of over 64 satellites is divided by satellite, so that each needs few changes, and a satellite plans with its own passes alone.
