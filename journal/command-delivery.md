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
