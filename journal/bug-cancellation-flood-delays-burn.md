# One operator's cancellations made another's burn miss

**Found by** an independent tester (a model). An operator logged 600 cancellations without authority. After a restart across its time, another operator's burn waited for briefings that
exclude its cancellation, and was missed.

**Cause.** Above 512 tags a briefing lists only the uncancelled commands that its sender holds, and carriers did not hold the burn.

**Fix.** A second briefing lists the cancellations of the operators who have few, and names the signers of the rest. The gate disregards those who may not cancel its command. It is a new
variant, which earlier images drop; they keep the first briefing.

**Rejected.** Omitting the flood from the existing list: an earlier image would take a valid cancellation in it for absent.

**Cost.** Up to 8 KiB more per briefing during a flood. A flood still delays an overdue routine command, which any operator may cancel.

**Test.** `cancellation_delivery::delay_overdue_burn_only_for_flood_of_cancellations_by_one_of_its_signers`.

## A flood of entries fills a pass (open)

**Found by** an independent tester (a model). One operator logged 160 entries of 6 kB at each of two centers. Another's burn missed its pass behind the barrier, with a forecast of 95%.

**Fixed: the forecast.** Gateways report each target's undelivered cancellation bytes, and the forecast sends them first. The alert for an unlikely command then fires,
and revoking the operator drops the entries (`delay_command_by_cancellations_that_exceed_its_pass`).

**Open: the delay** (`send_burn_in_one_pass_despite_flood_of_cancellations`).

| Option | Drawback |
|---|---|
| Divide the limit of 512 KiB among the centers | With 6 centers an owner cannot cancel one campaign of 2,000 commands, and with 42 hardly two entries fit |
| Let a burn overtake the cancellations of those who may not cancel it | Its run can start a successor that they have cancelled, and the sender may not hold that |
| The same, and the gate holds every command that they may cancel until their entries arrive | Sound by reading, and not built. It needs a manifest per signer and a durable hold in the gate. An unsigned manifest gives a hacked gateway a veto |
| Pack the entries without loss | The test's 170 entries name 13,600 random identifiers, so 435 kB is the least. That passes the test, but a third center or random evidence fills the pass again |
| Send only the cancellations of commands that the sender knows | A carrier may hold a command that the gateway does not |
| The signer also signs a list of 8-byte tags, which goes first | 4 to 7 times fewer bytes, and a new format. It fails again with 42 centers |
| A limit in the client, at the issue | A hacked operator skips it, and it refuses an honest operator's cancellation |
| Beyond a signer's share, an entry blocks only if the target lists one of its commands | The flooder names one of its own commands on board in each entry. A burn could also start a successor that a carrier brings later |
| Validators refuse by the usage that gateways report from other centers | Entries at two centers race, so it is no bound |

Under the barrier's invariant a target must learn every identifier first, so only a fleet-wide limit at admission bounds the delay. That is the first option. It becomes usable once one target
can cancel a whole sequence by its root, since a campaign then needs a few hundred bytes. The gate, the validators' trackers and the status would all have to match commands by that root.
