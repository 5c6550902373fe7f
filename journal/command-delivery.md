# Delivering commands, images and outcomes

Problem: a root-final command should reach its target at the first usable pass (accepted ratio at most 1.15 on
`reference`), within 96,000 bytes per pass including root traffic.

## Which satellites carry a command

Bounds from the contact plan, with the center holding the proof at the floor and unlimited bandwidth:

| Delivery | `reference` p50 / p99 | `no-wan` p50 / p99 |
|---|---|---|
| Only from an antenna to the target | 1.05 / 1.22 | 1.90 / never |
| Flooding | 1.00 / 1.00 | 1.23 / 1.27 |

So crosslinks are needed for the p99. Sending commands ahead of finality would close the rest of the `no-wan` gap, but a
hazardous command may be uplinked only after it is final.

Simulated with the sequencer (`tools/run_scenarios.py --set routing=planned|flooding`). Planned routing gives a copy to a
satellite only if its crosslinks beat the target's second ground pass:

| Scenario | Accepted ratio, planned | Flooding | Pass p99 (kB), planned | Flooding |
|---|---|---|---|---|
| `reference` | 1.00 / 1.00 | 1.00 / 1.00 | 64 | 78 |
| `short` | 1.00 / 1.03 | 1.00 / 1.03 | 122 | 222 |
| `missed-passes` | 1.01 / 1.02 | 1.01 / 1.02 | 97 | 119 |
| `sparse` | 1.00 / 1.04 | 1.00 / 1.04 | 106 | 127 |
| `no-crosslinks` | 1.00 / 1.00 | 1.00 / 1.00 | 69 | 89 |
| generated `weather` | 1.02 / 1.14 | 1.02 / 1.10 | 74 | 87 |

Wrong guess: I expected flooding to break the byte budget on `reference`. It does not, but its cost grows with the command
rate (`short` has 300 commands in two days). Planned routing is the default; it loses only where ground passes fail in
runs. `Routing::Flooding` remained for plans that say little about crosslinks, and was later [removed](witness-votes.md).

Bundles with the same finality proof share it in one message. I did not measure that gain; it should be small here, since
few commands share both a log and a head.

## Silent peers

A peer that does not answer gets data blind, and the link sends each byte several times. At first every overdue command went
to every dead satellite in every pass. Repetitions now back off exponentially per peer.

| Pass p99 (kB), satellite proposers | Before | After |
|---|---|---|
| `ten-byzantine` | 960 (the whole pass) | 428 |
| `center-fork` | 230 | 55 |
| `ground-outage` | 220 | 211 |
| `no-quorum` | 306 | 286 |

The first two rows are not clean: in the same change the Byzantine nodes, until then simply off, began to answer. The last
two are clean, and show that commands are a small part of blind traffic there.

## Images

A chunk cannot be checked against the SHA-256 digest of a whole image, so one hostile antenna could spoil every transfer.

| Option | Result |
|---|---|
| Check only at the end | One bad chunk costs all passes, and nobody knows which it was. Rejected on paper |
| Name a Merkle root | Operators could not compare it with `sha256sum`. Rejected on paper |
| A gateway-signed list of chunk hashes | One partial copy per hostile gateway. Rejected on paper |
| Send chunks last first, each with the SHA-256 chaining value before it | Chosen: 32 bytes per 4,096, progress is one number, and any peer can continue |

The same check repairs stored images: a flipped bit truncates the verified suffix, and peers resend the rest.

## Logging outcomes

If only the receiving gateway logs an outcome, a hacked one can pass it on over the WAN, which retires it everywhere, and log
nothing. If all log it, every outcome has six entries. Now all queue it, and those that stand by drop it when 3 validators
report it as logged.

## Bugs

- **A Byzantine satellite could delay another's command.** Inventories list the commands that outcomes have retired, and the tag
  did not cover the signer. An outcome signed by the wrong satellite made the target list the command as not needed. On real
  processes it showed in 3 of 7 runs, as execution at 6,500 to 8,100 s instead of 905 s. The fleet test with Byzantine nodes
  had passed, because it only waited for the end. With the target in the tag, 7 of 7 runs took 908 to 921 s. Test:
  `deliver_command_although_other_satellite_claims_its_outcome`.
- **Cancellations went first without limit,** so one operator could have starved root traffic. Found by reading. Passes now serve
  signers in rounds, and only the first round precedes root traffic. Rounds could put a command ahead of its own cancellation,
  so a node that holds the cancellation withholds the command.
- **A full quota counted as a verification failure,** and could have made a node ignore an honest peer for ten minutes. Found by reading.

## The resulting rules

### What a pass carries

Each side of a pass first lists what it holds. Then it sends, in this order:

1. cancellations, of which all but about 16 follow the first root traffic;
2. root traffic, which has the whole link for its first 16 KiB, and then three quarters of it;
3. commands for the peer, hazardous first, and each operator's by due time. Those that are due before the next planned ground pass keep the ledger's order. An untimed one
   counts as due at the end of its window or in 12 hours, whichever is first, and precedes later commands. No operator's deadlines change the order among another's commands;
4. its own outcomes;
5. commands and outcomes that it carries for others;
6. proofs that outcomes are root-final;
7. chunks of software images and contact plans, then plan changes.

Signers are served round-robin, each with up to 8 commands per class, 8 outcomes and 8 proofs in a round. A pass that lasts longer
than an hour repeats the lists. A peer that does not answer gets its cancellations in every pass, and other data in the 1st, 2nd, 4th, 8th and then every 16th.
A retired satellite gets only its own cancellations, outcomes and proofs.

A carrier gets a copy of a command if the plan shows that it reaches the target by crosslink before the target's second ground pass. Without a WAN, or after 12 hours
without an outcome, every peer does, and after those 12 hours also the image.

### What a node keeps

A carrier keeps a command until the target has signed for it. A gateway keeps it until its terminal outcome, and delivers it again if the target loses it. Copies with different signers
are kept apart, so that a revocation leaves the valid ones, and a root-final proof replaces a receipt. What needs a key or committee that the node has not seen is verified again when the registry changes.

When an operator's share is full, a node evicts commands that are cancelled or can no longer start, then accepted ones, then those that are needed last, each time of the target with the most bytes. Recovery commands go last.
A gateway asks the validators again for what it has dropped, once it has space or its clock is corrected. Validators keep the newest 65,536 expired commands without an outcome, in case their own clock is ahead.

### Images

Images and plans travel in 4 KiB chunks, last first. Each chunk is verified against the SHA-256 digest on arrival, and a
transfer resumes through any peer and across restarts. Clients upload an image to every gateway that they reach, and the others copy it over the WAN. Each
keeps it while a command needs it, and for at least 30 days unless all loads that name it have ended and a new upload needs the space. In format 3, a load counts only from its upload or arrival. If every gateway lacks it, the command keeps its stage, and `command status` and the console flag the missing image. Run
`orbital command upload FILE`. The load then continues; otherwise it ends with its window.

A target collects its images by deadline, predecessors first. An untimed load's deadline is 12 hours ahead, or the end of its window. A timed load's is the last
planned pass from which the uplinks can carry its image twice, with one pass to spare, before the next timed image must begin.
Untimed loads whose windows end before a timed load is due still precede it, as far as their images together are no larger than its own. That includes the bytes of ended loads since the target's last start.

A load displaces a stored image only if its transfer must begin within 48 hours, and before the next timed load frees its space. Such loads get the store round-robin by set of signers.
If one of them does not fit, its target reports that, and `command status` shows it in place of a forecast.

### Further bounds

- A node remembers root-final outcomes for 30 days: 2,048 per satellite, or 256 of sequences.
- It verifies at most 32 invalid items per peer and 10 minutes. Cancellations count apart.
- The gate has 256 waiting commands per class, 512 more that are due soon, and 32,768 remembered ones; one operator gets half. Timed sequences are a class with 8,192 waiting, each counted once per 512 bytes.
- The center's gateway decides whether an issue exceeds the limits, from the commands that it holds or that were issued through its center in the last day.
