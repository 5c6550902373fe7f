# What the gate may trust after a start

Problem: both ledgers held under review, and the gate behind them did not (faults A1 to A7). A burn ran 5.9 h late, ran
after its cancellation in 81 of 90 restarts, and ran twice from an old disk. One wrong clock reading, or a restart with the
transmitter off, left a satellite deaf. The cause was one rule: after a start the gate stayed closed until a peer answered,
and then believed its disk and its clock. It was too strict before the first pass and too trusting after it. The rules
that replace it are in `docs/gate.md`. Options marked "on paper" were not built.

## Could this command have run before the start?

| Evidence that it could not | Result |
|---|---|
| A peer has not heard of an outcome | The old rule. A burn between two passes is known to no peer |
| The order names the boot | Sound without any clock, but needs a downlink. Used for confirmations only |
| The contact plan has no pass since the disk's last write | On paper: passes drift, and crosslinks can be unplanned |
| Each write promises "nothing new starts before T" | On paper: delays every command by the longest restart that it covers |
| The ledger time is after the boot | A center can log a signed order again with a new time (mutant `gate-trusts-ledger-time`). Kept only for orders without `issued_at` |
| `not_before` is after the boot | On paper: library users pass 0, and all their commands would be held for ever |
| A signed `issued_at` is after the boot | Chosen. The gate also starts nothing before `issued_at`, so the bound holds if the signer's clock is ahead |

The cost: an untimed burn that is in flight during any restart is held, even if it became root-final only afterwards, since
root blocks carry no time. Three older fleet tests restart the target during an untimed command; they now give it a counter.

A refusal is a claim that the command never ran. For a command that could have run, `missed` or `cancelled` would be a signed
lie, so it ends as `effect-unknown`. An intact satellite that was off at the burn's time says the same. Only a counter tells
the two apart.

The counter is incremented before the write. In the other order, a crash between the two leaves a disk with value n + 1, and
a later, different state gets n + 1 again.

## A restart must not cost the burn, and a cancelled burn must not run

With no pass between the start and the burn, these two requirements have the same input. No design meets both always.

| Option | Result |
|---|---|
| Always run | A satellite signs `cancelled`, is rolled back and burns (mutant `gate-skips-catch-up`) |
| Always wait for a pass | The old rule: a restart 15 minutes ahead costs the burn |
| Run if the disk is at most an hour old, else wait for a briefing | Chosen. A reboot costs nothing. An outage of over an hour that ends after the last pass before the burn costs it, as `missed` |

The first idea for catching up was a marker after the last cancellation. In a one-way pass the marker can arrive and the
cancellation be lost, and blind repetition skips passes. The briefing instead comes first and lists what the satellite must
still receive. It is 27 bytes plus 8 per cancellation.

The time on disk advances only after a restart or a catch-up. Otherwise two starts in a row turn an outage into a restart.

## Clock

| Option | Result |
|---|---|
| A persisted maximum | The old rule: one reading a year ahead is permanent |
| Set the time from the gateways | On paper: a hacked gateway could then fire a burn early |
| Infer steps from missed timer deadlines | On paper: a pause looks like a step, and steps below the timer interval go unseen |
| Count monotonic uptime; peers only approve steps and narrow the window | Chosen |

Pruning was the second way in which a clock did lasting harm. It now happens only when a command arrives, by the least of
four clocks, and the gate remembers the greatest `not_after` that it pruned instead of a time.

Wrong guess: that passing gate tests covered the clock. `handle_uptime` had an empty default and the node did not override it.
All 55 gate and courier tests passed, and so did the fleet's first clock case. The case with a restart a year ahead failed,
with an outcome time frozen at the correction. `execute_burn_on_time_while_clock_is_one_year_ahead` now covers the wiring.

Wrong guess: one briefing per pass. A continuous contact then never reports a later offset.

## Who may cancel

The suspicion was right: any operator could cancel any burn. "One of its own signers" is easy to check once the command is on
board. Before that the gate has only a hash, and anyone can sign a hash.

| Option | Result |
|---|---|
| Let validators enforce it | On paper: a hacked center skips the check |
| Always wait for the command | A command that is never approved never arrives, so `cancel --wait` would wait for the whole window |
| Bind an `owner` into the identifier, and wait only for other single signers | Chosen |

## Results on real processes

One center, 4 to 10 satellites, 1,200 times wall time, a test build on a busy machine, one run each.

| Fault | Before | After |
|---|---|---|
| A1, `--execute-at +2h` | ran 5.9 h late | `issue` and `approve` warn; `missed`, not run |
| A1, restart 17 minutes ahead | ran 2.3 h late | started 0.17 s after its time |
| A2, cancelled while off; start after, and 17 minutes before, its time | ran | not run: `effect-unknown`, `missed` |
| A3, burn and old disk | ran twice | once; `effect-unknown` |
| A3, 35 routine commands and old disk | ran twice | 35 executions |
| A4, wipe | `accepted` for ever | `wrong-incarnation`, with the effect stated as unknown |
| A5, start with the clock a year ahead | deaf until wiped | offset shown as +31,535,998.6 s; the next burn ran once |
| A6, restart without transmitter | nothing in 7 uplinks | ran in the first; a recovery command also after a wipe, a year ahead |
| A7, retirement | `cancel` refused; ran unlogged | `cancel` accepted; not run; `unauthorized` logged |

Each of the 16 mutants `gate-*` and `satellite-executes-*` fails the test that is meant for it.

## What a second reading found

The limits above claimed that the satellite had no way to know. In three cases it had one, and ignored it. Each row failed a
test first.

| Case | Result | Fix |
|---|---|---|
| A disk from before a cancellation is restored within the hour, and the counter differs from it | The burn ran | Such a start is an outage |
| The same without a counter, and a one-way briefing lists the cancellation | The burn ran: only an outage consulted briefings | It waits unless another briefing excludes the cancellation |
| Disk and clock set back; one gateway is a recording and one is live | The satellite's clock broke the tie, and the burn ran twice | A one-way report counts as at least the earliest two-way one |
| A recovery command of an earlier incarnation is cancelled | The cancellation was `wrong-incarnation`, and the command ran | The cancellation applies, or waits for its command |
| 700 cancellations by one operator, or one without authority | No catch-up, so the burn misses | See below |

In the first two cases the disk's time is written as zero, or a second start would forget the evidence.

| Option for a briefing under a flood | Result |
|---|---|
| List every cancellation | On paper: over 100 kB from a full gateway, repeated each minute of a one-way pass |
| A Bloom filter | On paper: the flooding operator chooses nonces that set a burn's bits |
| Name the operators that have too many | On paper: an applied cancellation is remembered without its signer |
| List uncancelled commands instead, round-robin by share | Chosen: at most 4.1 kB, and a command that is left out only waits |

Rejected: requiring a two-way pass whenever the counter differs. A power loss between the increment and the write has the same
symptom, and with the transmitter off it would leave only recovery commands.

## A briefing from a gateway that could not know

The observer found a burn that ran after `cancelled` (`scenarios/cancelled-burn`): a rollback of 3 hours erased the
cancellation, and a partitioned gateway truthfully listed none. The wrong guess was that a gateway knows what the ground knows.

| Evidence for a hazardous command | Result |
|---|---|
| Briefings that cover every center | On paper: one dead center costs every burn after an outage |
| A briefing of the command's own gateway | On paper: needs a pass over one antenna, and that gateway may have lost its disk |
| The gateway names the centers that it is connected to | On paper: validators do not resend a finished cancellation, so a wiped gateway is connected and unaware |
| The gateway names the commands that a connected quorum has sent as open | Chosen: 10 bytes per command. It is never persisted, so a restart or an old disk asserts nothing |

The cost: after an outage, two satellites no longer release a burn, and neither does a gateway while the burn's own center lacks
a quorum. Without a WAN the burn needs a pass over its own center. A short restart still needs no briefing.

## A briefing from a gateway that lies

Two limits remained after an outage or a restore: a hacked gateway could deny a cancellation, and an honest one could not know of
one that was logged only at a partitioned center. They were listed as unavoidable. They are so only if the gate must choose
between running and missing; it can also ask the operators.

| Evidence that no cancellation exists | Result |
|---|---|
| Briefings of two gateways | On paper: needs two passes, and both may be partitioned from the cancelling center |
| A statement by a quorum of the command's validators | On paper: misses a cancellation at another center |
| A root head newer than the start | On paper: takes hours, and an anchor does not show that an entry is absent |
| A signed attestation of every gateway, forwarded in one pass; otherwise `held` before the command's time | Chosen: about 85 bytes per center, only in passes of a satellite with an open command |

The earlier objection, that one dead center costs every burn, no longer holds: it costs a confirmation.

## An uplink-only pass that carried nothing

At speed 400, and not at 300, a routine command did not run in a one-way pass. The gate was not the cause. The link kept its
round-trip estimate across passes, and one stall of 200 ms of wall time was an 80 s sample. A one-way pass yields no new sample,
so its five handshake timeouts outlasted it and every later one. A pass now discards an estimate above the initial timeout
(`deliver_in_one_way_pass_after_peer_stalled_in_earlier_pass`).
