# A quota separated a command from its cancellation

**Found by** an independent tester (a model): after an operator had cancelled one campaign of 128 commands, or withdrawn eight, the gate ignored that operator's next
cancellation, and the burn ran. A review of every other place that can refuse, evict or defer a bundle found the rest of this table.

| Place | Defect | Fix |
|---|---|---|
| The gate's pending and record limits, the outcome chain's share | They refused the cancellation of a waiting command, and the confirmation of a held one | The first effective order for each command is exempt, so the limits on commands bound their number |
| A courier's store | It refused or evicted the cancellation, and kept the command | One cancellation per operator is attached to an open command, outside the quota |
| The same, if the command came later | The node had forgotten the cancellation | It keeps the signed order, withholds the command, and asks for the bundle again |
| A cancellation of an epoch that the node did not know yet | It was deferred, and its command was sent or started | The same signed order withholds the command |
| 32 failed bundles of one peer | Its cancellations were dropped unverified | They are counted apart, and a new registry resets the counts |
| A gateway's outbox of unproven uplinks | A full share stopped cancellations | One whose command the peer has is sent |
| The order and backoff of sending | The urgent cancellation waited behind a campaign's, and skipped one-way passes | It goes first, and in every pass |
| A restart within 10 minutes | The disk had the command without its cancellation | The cancellation is written at once |
| A gateway's start during a pass | It sent a stored command before validators had delivered the cancellations of its downtime | It waits for their repetition, up to 2 s; [now always 2 s](bug-restarted-gateway-sends-cancelled-burn.md) |

**Earlier images** keep their quotas. Other nodes therefore send them only a bounded number of cancellations of commands that cannot be on board, which leaves records for those that
matter. The software version is 4, so that they can tell. `satellite_image::` tests this with the binaries of 10e8ad4 and 59c83e23.

**Rejected.** Cancelling the command without a record of the cancellation: it needs no exemption, but the cancellation would get no outcome, and the chain would not show who
signed it. Refusing all commands of an operator whose cancellations overflow: it stops valid burns.

**Cost.** One more write of the courier's record per batch of cancellations. Up to 4,096 signed orders per operator in a satellite's memory, and 65,536 in a gateway's. No format changes.

**Tests.** `quotas::`, `cancellation_delivery::`, `earlier_images::` and `random_delivery::` in `orbital-command`, and `cancellation::` in `orbital-byzantine`.

**The exemption was too wide.** An entry for one waiting command and 89 unseen ones was exempt too, so 80 of them filled the outcome chain for all operators. An entry is now exempt only if it
adds no record but its own. Any other cancels its waiting commands at once, and is recorded later, within its share. Its admission reserves a record for each target, which also bounds an entry that expires.
Cancellations have their own part of the chain, because the exempt ones can still exceed a share.
