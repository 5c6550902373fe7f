# A burn overtook its cancellation in a pass that was cut

**Found by** an independent tester (a model). One uplink frame was lost, the pass faded, and burns ran that had been cancelled before any uplink.

**Cause.** The courier released a command once it had *sent* the cancellation. A cut pass delivers the messages behind a gap, and a peer can refuse what it receives.

**Fix.** `Courier::is_withheld` releases a command only on the target's signed outcome for the cancellation, in passes and on the WAN alike.

**Failed attempt.** With the signed outcome alone, `cancel_burn_although_copy_without_authority_is_first_at_every_node` failed: a gate signs for only the first of the copies
that it cannot judge, so the burn was never sent and got no outcome. A further copy therefore also counts once the target lists it in its inventory.

**Cost.** If the gate needs the command to judge its cancellation, `cancelled` takes one more round trip.

**Test.** `cancellation_delivery::withhold_command_until_target_signs_that_it_has_the_cancellation`.
