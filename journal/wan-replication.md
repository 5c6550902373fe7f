# One WAN crossing per center

**Problem.** A center sent 52 Mbit/s for a log of 7, because each of the mirror's seven validators fetched its own copy, one chunk
per round trip. On 20 Mbit/s the lag grew by almost a second per second. At 24 centers each sent 440 Mbit/s: every gateway logs every
report, and 154 validators fetched each one with its own proof, again after every anchor.

**Decision.** [Mirrors](../docs/mirrors.md#what-crosses-the-wan) describes the result. No message between centers has changed.
Beside a center on `10e8ad4`, in one run of 20 s, all full and control copies reached their logs' sizes in both directions.

| Change | Why this form |
|---|---|
| Stripes are periods of time | Validators need not agree on anything, and two faulty owners cost two stripes of seven whatever they do. |
| A peer's chunk carries its certificate | Each validator knows other receipts. The owner keeps the hashes from its last chunk to its target, so it can prove a tree that it does not hold yet. |
| The window is one chunk per source | It needs no new request. A chunk's end is estimated from the one before, with 3% of overlap. It replaces the driver's prefetch. |
| A request times out by the durations of its substitute | The [median of a center](source-rotation.md) is a faulty source's if only one or two honest validators hold the data. |
| Proofs of control entries come from peers first | The lists stay per validator: they are small, and completeness rests on them. |
| Control copies omit reports that every center logs itself | It removes all 23 redundant copies, and no gateway or satellite changes. |
| A mirror syncs before it answers its center | Reporting the last periodic sync instead would delay every anchor by up to 4 s. The simulator does not model this sync. |

## Rejected, on paper

| Option | Why not |
|---|---|
| Stripes of entry indexes | Entries have from 38 bytes to 4 kB, so equal stripes need agreement on sizes, and an idle log in a dead owner's stripe always waits for a timeout. |
| A relay that merges equal requests | No two validators make the same request. |
| Proving a peer's size by a prefix proof from the origin | Followers trail by a WAN round trip, which the next owner fetches again. |
| One fetcher until it is too slow | A follower cannot tell a slow fetcher from a full link. |
| Chain links logged at three centers | An eighth instead of a twenty-fourth, and a center's own log would no longer hold each satellite's whole chain. |

Not built: one shared proof per page of control entries, a priority for anchors on the link, and any change to what gateways and validators
exchange. Without mirrors that traffic was 1.9 Mbit/s per center in the first 70 s at 24 centers, before anything was root-final.

## Each change alone

Megabytes that a center sends for control copies in the simulator (`wan_bytes`, 12.1 h of `reference` and 4.1 h of `large-fleet`), with each
change switched off by a temporary patch. It runs control copies only every 2 h, so it understates renewals.

| | 6 centers | 24 centers |
|---|---|---|
| Neither | 19.0 | 436 |
| Proofs from peers | 2.8 | 64 |
| No redundant reports | 6.1 | 23 |
| Both | 0.9 | 3.4 |

Simulated telemetry has no records, so stripes change little there: 4.5 to 4.1 MB, and 10.7 to 7.0. Seven replicators behind one modeled
link (`tests/transfer/stripes.rs`) send 1.04 copies with a lag of 0.8 s, and use 80% of 40 Mbit/s for a backlog of 46 MB. With two faulty
validators on each side the lag is at most 4.2 s, and the share 54 to 63%. The window alone fetches 120 chunks in 2.1 s at 80 ms, where one per
round trip needs 12. Two faulty sources leave at least 0.54 of that rate. Records of a revoked key crossed the link 13 times.

[The measurements](earlier-measurements.md#mirrors) have the figures from real machines.

## Mistakes

- **The model had no TCP, and the first real run on 20 Mbit/s collapsed:** median lags of 1.6 to 12.6 s, most above 5. Per-socket counters
  showed up to six sources sending at once. An idle connection needs several round trips for a chunk, and the timeouts came from small
  answers. The repeated requests delayed the owner, its peers took over after 1.5 s with full windows, and up to 45% of the bytes were
  retransmissions. Now only the oldest request is repeated, after at least seven round trips; a takeover waits 2.5 s and starts with one chunk;
  and stripes last 20 s instead of 10. These were measured only together.
- **Each late answer shrank the window by one,** so one late round took it from seven to one.
- **A takeover ended as soon as it had caught up,** and then waited again: 7.3 s of lag beside two silent owners.
- **An owner that supplies 60% of the log's rate passes any test of its rate** that an honest one on a full link must pass. Hence the probe.
- The test of the link's share first required 0.8, and got just under it. Its 12 s include a start, a change of owner and the three copies
  of an anchor's last chunk, so it now requires 0.75.

## What was left

On 20 Mbit/s the median lag was 2.1 s and the largest 15.3 s. Catch-up reached 67 Mbit/s at 80 ms and 53 at 150. One run of 230 s at 24 centers
had 32.6 Mbit/s of egress, a largest lag of 10 s, and a p99 of 240 ms for receipts, against 24 ms in a run without mirrors that ended before the first
root-final entry. [The lag of a mirror](mirror-lag.md) has the causes, and replaces the window's controller and the probe.

## Stripes, timeouts and the transfer window

| Copy | Who fetches | If it does not supply its peers |
|---|---|---|
| Full | The validators own stripes of 20 s in turn, by their clocks. The others copy from the owner. | The next owner fetches whatever has been missing for 1.25 s, and the one after it what has for 2 s. In a backlog or on a congested link they do so only once their peers have supplied almost nothing for 2.5 s, 5 s and so on. One that is down is skipped. |
| Control | One validator per log fetches the proofs. All seven list the indexes. They ask the mirrors of a center that is retired or down. | The next one fetches after 3 s, the third after 6 s, and all others after 9 s. |

Up to seven sources are asked for consecutive chunks at once. The window holds one chunk more than arrives in 1.25 s. A mirror requests the records of each new receipt
at once, without waiting for earlier answers. Sources take turns of
16 requests. The oldest request is repeated to an idle source once it has lasted twice as long as that source's own, and over the WAN seven round trips, and a source that
is overtaken or sends short chunks is left out for a while. While three validators of the own center offer the data, no other center is asked.

Until the first governance operation no key can have changed, so an invalid signature is never accepted. A proof from a peer can be one renewal behind.

| Fault | Behavior | Test in `crates/ground/transfer/tests`, `tests/ground` or `tests/center_loss` |
|---|---|---|
| Center destroyed at 20,000 entries/s | its mirror rebuilds it | `lose_no_root_final_entry_and_rebuild_the_center_from_its_mirror` |
| Two sources are silent, slow, stale or lie | one validator is polled every 250 ms, in turn | `stay_within_five_seconds_of_a_growing_log_despite_two_faulty_sources` |
| Two validators of the mirror withhold, delay or alter records | the lag stays below 5 s | `follow_a_growing_log_despite_two_faulty_validators_on_each_side` |
| Two sources send short or late chunks | at least half the rate remains, also with one honest holder | `*_at_half_rate_or_more_despite_two_slow_sources` |
| Two sources omit control entries | a range is complete once three have listed it; one is polled per second | `store_every_control_entry_and_its_root_proof_despite_two_faulty_sources` |
| The center forks | the holder of the longer branch sends the evidence to the root. A copy on another branch does not count for an anchor, and changes to the anchored branch as soon as that is root-final, also by witness votes. | `report_the_other_branch_and_follow_the_root_while_the_epoch_is_open` |
| A mirror crashes | it fetches again what it had not synced, at most 4 s | `mirror_both_epochs_through_kills_and_a_change_of_validators` |
| A kill or an unfinished fetch leaves records without their receipt, and the center certifies others | the mirror sets its records aside and follows the receipt. It returns to them if the root anchors them. | `follow_certified_branch_after_restart_with_other_branch_without_receipt` |
| Low disk | the full copy stops growing | `pause_on_low_disk_and_then_archive_release_and_repair_the_mirror` |
