# The order of a mission gate's commands

**Problem.** Each packet was an independent command. A routine one needs a receipt and a burn needs two people and the root, so "heater on, burn,
heater off" ran as on, off, burn. A mission control system expects a link to keep the order. Cancelling the burn must still let the later packets run.

| Option | Assessment, by reading |
|---|---|
| Keep each packet on the ground until the previous one has an outcome | One round trip per command, and "heater off" follows a burn that ran between passes by hours. A waiting packet has no identifier to cancel |
| Log it unsigned, and sign it later | The same delay, and it reads as awaiting approval |
| Name the previous command as the predecessor | The satellite runs them back to back, in both formats. But one cancellation or failure ends all later ones as `predecessor-failed` |
| A new kind of predecessor that need only have ended | Not transitive: the satellite never sees a cancelled, unapproved burn, so it cannot know what that one waited for. It also needs a new image |
| **The predecessor, and the gate issues blocked packets again** | Chosen |

**Why the repetition is safe.** The gate repeats a packet only if an earlier command of its chain can never succeed: the satellite has signed a
terminal outcome that no lost boot can replace, or the window has ended without an approval. The old order can then never start. After `effect-unknown`
or `wrong-incarnation`, the gate waits for the successor's own outcome. It reads each successor first, and drops one that has a cancellation.

**Cost.** After a cancellation the later packets need the outcome's downlink and a new uplink, usually in the same pass, and get new identifiers.
A repeated burn needs its approvals again. The gate stores each open packet, and reads the oldest one of each port twice a second.

**Limit.** A command that is lost or expires on its way may have run, so its successor waits until it is cancelled or expires too. That releases the rest.

**Wrong guess.** I first exempted recovery commands. But "burn, transmitter off, transmitter on" would then end with the transmitter off.

**Later changes.** See [a cancelled packet ran](bug-cancelled-packet-is-repeated.md) and [a packet overtook its burn](bug-port-loses-order.md).

**Tests.** `run_commands_of_a_port_in_the_order_sent_across_a_crash_of_the_gate` and `run_each_uncancelled_command_once_after_the_cancellation_of_a_burn`.
