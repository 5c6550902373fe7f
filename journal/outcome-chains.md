# Accounting for what a satellite did

Problem: commands ran and were in no log, and nothing showed it. Three reproductions:

- Five validators signed a receipt for a private branch. The routine command ran, and its bytes were nowhere (B1).
- A gateway dropped an outcome and three of its validators reported it as logged, so the other gateways dropped it too.
  `close-epoch` orphaned another, because only forks caused a second logging (B2).
- After a wipe, an accepted burn read `accepted` for good: the target took its own returned `accepted` as a reason to
  refuse the bundle (A4).

The common cause: every node discarded on a report or a clock, and outcomes had no numbers.

## Options

Only the chosen design was built. The others were rejected on paper, for these reasons.

| Question | Chosen | Rejected |
|---|---|---|
| How a bundle reaches another center | Inside the first link about it, so a complete chain implies complete bytes | A separate entry named by hash saves downlink when gateways have the bundle, but needs its own retention, proof and gap rule. Logging by the uplinking gateway fails when that gateway is the hacked one |
| When the satellite forgets a link | On proofs of root finality from two centers | One center can anchor an entry and withhold it. "Any center but the command's" lets a hacked center do that to the others' commands. A proof of the last link alone does not show that the earlier ones are logged |
| Who logs | Every gateway, at its own center | Standby timers need a report of logging within minutes, and a proof takes hours. Six copies of 400 bytes are nothing beside 20,000 entries/s. The `center` of an outcome no longer routes anything, so a copy of a command at another center cannot divert it |
| How gateways get proofs | Validators push each once; a gateway that misses one logs again | Pulling needs the same logic in each driver |
| Heads | Signed per ground pass, and not links | As links they would each need two proofs of 1.7 kB |
| Where the chain is stored | In the vote record | A separate file can be older than the gate's, and then the monotonic counter says nothing about it |
| A full chain | Postpone that operator's commands of that class | Dropping links is the fault itself |
| How long carriers forward | A remaining lifetime in the message | The signed time made one clock glitch discard outcomes (A5) |

## What a chain cannot prove

Wrong guess: that numbers and hashes expose every start from an old disk. They do not if the lost links never left the
satellite: it signs other links with the same numbers, and the ground sees one consistent chain. So every boot starts with
a link, and the check reports the time from the last statement of one boot to the start of the next as unproven, unless a
monotonic counter vouches for the disk. For the same reason, the reproduction that wants `executed` logged after a wipe
five minutes after the burn, with no pass between, cannot pass. It now ends as `effect-unknown` inside a named period.

Wrong guess: that any private receipt becomes fork evidence. Evidence needs the longer tree's hashes at the shorter size.
A gateway can build it alone only at equal sizes; otherwise it takes an honest validator with a long enough log.

## Cost

Simulated; p50 / p99 bytes per pass. "After" includes the gate's briefings and the root's quotas of the same day, and
precedes link encryption.

| Scenario | Before (kB) | After (kB) |
|---|---|---|
| `reference` (goal: p99 under 96) | 5.3 / 64.4 | 6.1 / 72.6 |
| `no-wan` | 16.9 / 73.9 | 20.1 / 80.3 |
| `ten-byzantine` | 42.5 / 508 | 39.2 / 511 |
| `center-fork` | 13.9 / 73.2 | 14.8 / 107 |
| `ground-outage` | 8.1 / 336 | 13.2 / 459 |
| `no-quorum` | 7.1 / 610 | 18.8 / 689 |

On `reference`, over 3,976 pass directions: heads 0.19 MB (143 bytes each), proofs 1.2 MB (1.7 kB each), links 4.8 MB
(about 400 bytes each, where an outcome had 109), inventories 4.0 MB. In `center-fork`, satellites send 8.0 MB of links to
gateways instead of 0.25 MB, probably because the Byzantine station lists nothing.

## Routine commands

A link with a receipt has about 2 kB. With 2,000 routine commands (Zipf over satellites) added to `reference`:

| Rule | p50 / p99 (kB) |
|---|---|
| Flood every link, as outcomes were | 39.0 / 238 |
| With a WAN, such a link lives 6 hours on carriers and goes to them only until two gateways have it | 30.9 / 136 |
| Also list 256 links per satellite to a carrier, not the 64 that it is offered | 23.6 / 136 |

The last row corrects a mistake: a carrier's 64 links are no longer the newest 64, so it resent the older ones in every pass.

## Defects found on the way

- Keying unchained outcomes by all their bytes let the Byzantine satellites of `ten-byzantine` make a new one at each
  instant. The run was stopped after 400 s; with one per command and kind it takes 234 s in a test build on a busy machine.
- 256 links exceed one submission, which the ledger writer would have retried forever.
- A permanent contact had one inventory, so its satellite sent one head and never asked for a proof.
- One-way passes of equal length cut off the same chunks in every cycle. Each pass now repeats the last two.
- Logging only at each gateway's own center left a center with a Byzantine gateway without the outcomes of its commands,
  and a test on real processes never ended. The next gateway in the registry now submits them there too.

## Executions whose link was lost with the disk

The promise check reported `outcome-is-logged` three times, each for a satellite that was killed at an execution and restored from
an old disk. Wrong guess: that the result existed only on the lost disk. The flight software had its own record, which is how
the checker knew, and nobody asked it.

| Change | Gain by itself |
|---|---|
| The gate reads `list_past_executions` at a start | The command reads `executed` with its true time, and is not held. Only presence counts, since that record can be old too |
| The `start` link names the disk's last write, and an idle gate writes every 10 minutes | The unproven period begins at most 10 minutes before the copy was taken, and not at the last logged statement, up to 6 hours earlier |
| The checker takes `disk_losses` instead of `wiped_satellites` | No satellite is exempt. An unknown effect passes only inside a declared loss that a root-final link admits |

## Timers and copies

- An `outcomes` link waits on disk until a pass, and a crosslink takes those of timed commands once an hour. A satellite requests their proofs once a day, or at 32 links.
  Gateways then log those links again, side by side, so that one path per center proves them all.
- With a WAN, a link that holds a receipt stays on carriers for 6 hours, and goes to them only until two gateways have it. A carrier keeps a link that accepts a stored cancellation until that ends.
- With over 64 satellites, a link from another gateway about other centers' commands waits up to 5 minutes to share a submission.
- With a WAN, the next gateway in the registry also submits each outcome to its command's center, in case that center's gateway does not.
- Each gateway sends copies of its uplinks and expiries to the next two that are connected. They keep up to 1,024 per sender, and log one that the sender has not logged after 6 s.
- The 24 hours after which a gateway submits an entry to the next center double each time, up to 8 days.
- A link under a replaced key is logged, and does not stop the delivery of its command. One of a retired satellite counts like any other.
- A gateway repeats up to 4,096 receipts to a validator that connects. If a receipt has the size of the root-final anchor or a pending one, the gateway builds the evidence itself.
