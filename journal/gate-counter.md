# A monotonic counter in place of the gate's guesses

Problem: the gate of [gate-after-start](gate-after-start.md) guessed from the disk's age whether the disk was old, and from briefings,
synchronized gateways and attestations whether a command was cancelled. On real processes a burn ran after `cancelled` from a disk of
10 minutes ago, another ran twice with a slow clock, and a third was missed because one gateway was down. 10e8ad4 is the last release
with attestations. Options marked "on paper" were not built.

## The order of write and increment

| Option | Result |
|---|---|
| Increment, then write | The old optional counter. A power loss between the two looks like a rollback, and holds every burn |
| Increment, then write, and accept a disk that is one behind | On paper: that is also the disk from just before a burn's start |
| Write, then increment, and accept a disk that is one ahead | An interrupted write has value n + 1. A start from the disk before it gives n + 1 to another state |
| The same, and spend one value at each start | Wrong guess, although argued by induction. The model check found a burn after its cancellation in 8 events: the interrupted write's own records took effect under the shared value, since no later record changed |
| The same, with two increments at each start | Chosen. It is the recovery rule of Ariadne (Strackx and Piessens, 2016) |

The stored record is unchanged, because 10e8ad4 must read it. An old disk keeps `counter = None` until the time of its boot is known;
otherwise a slow clock would be stored as the time from which the records are complete. A held command has no `accepted_at`, so a
confirmation survives a restart without a new field.

## The fallback image

| Question | Answer |
|---|---|
| 10e8ad4 refuses unknown keys in `node.toml` | The counter has a default path, so one file serves both images |
| It does not advance the counter | It writes `counter = None`, so the next upgrade finds an old disk |
| Fallback, burn, and a restore of the disk from before the fallback | The counter matches that disk. `--initialize-counter` therefore belongs to every upgrade, and draws a random value. Returned outcomes and the flight software's log also precede any overdue start |
| Should that step declare the disk current? | On paper: it saves the confirmations, and runs a cancelled burn if the disk was restored earlier. No |
| Send an empty list of synchronized commands? | By reading: once every gateway has briefed it, the old gate reports `accepted` again, and then misses the burn with no hold. A gateway now lists the root-final commands that it holds, without tracking validators |

## Copies of a cancellation

All copies of an order have one identifier, and stores, inventories and outcomes used only that.

| Option | Result |
|---|---|
| Put the signers into the identifier | On paper: 10e8ad4 could not read such orders |
| Keep the strongest copy | On paper: a node without the burn cannot rank the approver's copy against an unrelated operator's |
| A tag per set of signers, and no outcome that depends on the signers | Chosen. A cancellation without authority no longer ends as `unauthorized`, but with its command or its window |

Other instances: a confirmation with one signer; revoking the signer of a waiting copy; one client logging two copies in a validator's
index; and a cancellation of the cancellation, which any operator could sign.

## Predecessors

Keeping only the predecessors of waiting commands loses a successor that arrives late. Keeping every success until its quota is full failed
`keep_storage_bounded_over_a_year` (33.6 to 51.8 kB). A success now stays for 60 days, or until its space is needed.

## Whose time

| Option | Result |
|---|---|
| The gateways' median, else the satellites' | The old rule: one hacked gateway outvotes everyone |
| The satellites together get one vote | On paper: one hacked gateway confirms a faulty clock against all neighbors |
| One median of all peers | On paper: neighbors that share a faulty time source outvote the ground |
| That median, or that of two or more gateways if it is further away | Chosen. A dispute can cost a burn, and never starts one |

Wrong guess: only a command that fell due before the boot waits for cancellations. After an outage, one fell due between the boot and the first
pass. The briefing confirmed the time, and nothing made the burn wait for the cancellation behind it. The wait now covers everything that fell
due before the time was confirmed.

## The model check

`crates/space/command/tests/command/model` searches breadth-first over clones of the production gate. Besides the counter's flaw, it found
that a confirmed time was written only up to 10 minutes later, so a second restart needed another pass. It has no courier; the fleet tests cover that.

All events together, to a depth of 5 from two initial states, give 409,369 states without a violation. The quick configurations find each old fault:

| Mutant | Counterexample |
|---|---|
| `gate-ends-cancellation-without-authority`, `gate-keeps-first-copy-of-cancellation` | An unrelated operator's copy, the burn, the owner's copy |
| `gate-trusts-young-disk` | A cancellation, a restore |
| `gate-needs-pass-after-restart` | A restart |
| `gate-takes-power-loss-for-rollback` | A power loss before an increment |
| `gate-lets-recording-delay-burn` | A recording |
| `gate-lets-one-gateway-outvote-neighbors` | A neighbor's briefing, a hacked gateway's |
| `gate-prunes-successes-early` | An unrelated command, the burn |

`gate-accepts-confirmation-of-other-boot` survived at first, because its counterexample is longer than the search. One configuration now starts after a confirmation.
