# Cancellations are delivered causally, per target

## Problem

"A cancelled command runs" was fixed in four releases, and testers found it again each time. There were 29 mechanisms for it. Each guessed which message could start which command:
the command, its predecessors, their confirmations, an image, a briefing. A carrier that lacked the cancelled command could not know, so it guessed with quotas (128 cancellations first), and a started gateway guessed
with timeouts (1, 2, 5 and 30 s). The guesses also made valid burns miss: 300 cancellations of 0.7 kB each filled a crosslink of 90 s.

The tests demanded that a cancellation wins once any of six independent logs has it. No design can guarantee that.

## Decision

No node delivers anything for a target ahead of a cancellation for it that the node stores. Nobody needs to know what starts what. [The manual](../docs/commands.md#the-rule-for-cancellations) has the four parts.

| Question | Chosen | Rejected, by reading unless a number is given |
|---|---|---|
| What does a message carry? | The digest of a manifest, which lists the tags of all stored cancellations for the target: 10 bytes per message, and none without cancellations | A count per session. The two ends of a one-way pass share no session, so a count from an earlier pass could satisfy it. The tags in every message: 4.8 kB per chunk behind 600 orders |
| What if the receiver cannot verify a cancellation? | It stores one with valid signatures whatever its proof, and otherwise discards what follows | A "definitive rejection" that opens the barrier. An unknown key and a revoked one look alike, so it would need the sender's registry. The sender drops a revoked one with its next head anyway |
| The form of the entry | A new action of an order, with up to 100 targets of 58 bytes. 300 commands take 3 entries and under 24 kB with the burn behind them. The first limit, 24 KiB, was wrong: an independent tester (a model) found that such an entry did not fit in the link with its outcome, which no gateway then logged | A new kind of entry. Signatures, bundles, gate records, outcome links, approvals and proofs would each need a second form |
| Evidence in the entry | The encoded command | A nested order, whose decoder would recurse without a bound |
| The cancelled bundle | It stays, is evicted first, and leaves only after the target has signed that a cancellation waits for it | Dropping it at once, which I built first. After an old disk, only the command shows that it cannot have run, so the target would sign `effect-unknown` instead of `cancelled` |
| A gateway's briefing after a start | It releases the commands that the gateway holds, until every center's quorum has confirmed | Waiting for all centers, so that one dead center stops every overdue burn. Waiting for the own center alone, which releases another center's cancelled burn |
| Commands that arrive before their quorum | Ignored, and requested again | A buffer: unverified, it needs a copy per validator |
| A confirmation after a validator disconnects | It stays | Revoking it: three failed validators would stop burns that are already root-final |
| Format 3 | Orders first, and one walk over the predecessors of each cancelled command on board | Order alone, which I built first: an upgraded ground would be weaker than the release |

Two wrong guesses. I put every order of format 3 behind the barrier, and on real processes 600 of them without authority made an overdue burn miss. Exempting all whose command the sender lacks
failed the model at seed 3, so they are exempt only once the target has answered without listing that command. I also let any logged entry prove that the fleet has format 4. Validators do not check that, so one stray entry would have sent barriers to satellites that cannot decode them.

## Speed

A gateway with five WAN peers gets 7,300 commands for 72 satellites, one at a time, and is polled after each. Its store is full for the last 1,524. Both versions sent 28,885 messages.
These are optimized test builds with the stand-in signatures, on a loaded machine, and were not run alternately.

| Version | Seconds |
|---|---|
| Each change rebuilds every queue, and each eviction scans the store | 45.5, 47.1, 42.9 |
| A change rebuilds one satellite's items, and an eviction scans the targets that have changed | 2.1, 1.5, 1.1 |

I did not measure the two changes apart. A session's unsent items are still sorted again after a change, because rounds per signer span all targets. Rounds per target would avoid that, and let one operator fill a pass.

## Costs and limits

- A gateway that holds a command sends it even if the cancellation is unread in a socket, as after a full disk. The target then signs `cancelled-too-late`.
- A gateway that restarts without a quorum of a center, and without another gateway, lacks that center's commands.
- All open cancellations of a satellite precede its commands, whoever has signed them.
- A starting satellite's own outcomes follow the barrier, so the cancellation of a command that ran before an old disk can end as `effect-unknown`. I first returned them ahead of it, and an independent tester (a model) started a cancelled successor that way.
- The source of the crate did not shrink as expected: the indexes, the entry and the rules for format 3 took the lines that the old mechanisms freed.

## Tests

`model::delivery` in `orbital-command` checks the rule after each message, in 200 seeds. It fails without the barrier's check, and without the sync. `cancellation_delivery`, `cancellation_entry` and `migration` have the
directed cases, and `gateway_start` in `orbital-byzantine` those of a gateway.

## How each part keeps the rule

| Part | How it keeps the rule |
|---|---|
| The entry | One cancellation names up to 100 commands of one satellite, in 58 bytes each. It includes a whole command only if neither its owner nor two people sign, so every node judges it without other data |
| The store | A node syncs each cancellation to its disk before it sends anything more, and evicts none. One leaves when its target has signed for it, or 48 hours after its last window. Every peer gets a copy |
| The barrier | In a pass or on the WAN, the sender first sends the cancellations for a satellite that its peer lacks, and then a *manifest* of all that it stores for it. Each later message that can start a command there names that manifest. The receiver discards it unless it has every cancellation in the manifest |
| The check | A node sends no command that a stored cancellation covers. The gate checks again immediately before a start |
| A gateway's start | A gateway stores no commands on its disk. It takes them from other gateways, or from a center's validators once five of them have repeated their cancellations. Until every center has done so, its briefings release only the commands that it holds |

A lost frame, a full store or an unknown key therefore delays a command until the next pass, and never lets it overtake. The barrier is per satellite, so cancellations delay no other satellite's
commands, and its own by about 3 s per 100 at 16 kbps. A gateway that restarts while three validators of a center are down gets that center's commands only from the other gateways.

A fleet in format 3 has no barrier, and one order per cancelled command. Those leave first. The predecessors, confirmations and images of a cancelled command on board
wait until the target has signed for its cancellation or the peer lists it, which `command status` shows. Such orders still count in format 4. One whose authority only its command can show delays nothing once the target has answered without listing that command.
