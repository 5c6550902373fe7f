# Logging an uplink when its gateway is lost

A gateway uplinked a command while all validators were down, and then lost its disk. The command ran, and no log had the uplink. The
choice of another center also lived in the process driver. The simulator had a second version that could see which centers were up,
so no seed ran the real one.

| Option | Result |
|---|---|
| Uplink only after a receipt for the entry | An outage of the validators would stop cancellations |
| Let the satellite report its uplinks | A new pass message, which 10e8ad4 does not read |
| Every gateway logs every uplink | 24 entries per uplink in a fleet of 24 centers |
| Copies at the next two gateways, withdrawn at the receipt | Chosen. One entry without a fault, and four WAN messages |

A hacked gateway can send false copies, as it could always log false uplinks. Copies have a limit per sender and use none of the outbox's
capacity; otherwise a peer could stop this gateway's uplinks. A gateway on 10e8ad4 closes its WAN session on the new message and
reconnects, so copies are not repeated on a new session: that would loop for as long as an entry is unlogged.

The driver now makes one submission per request. The outbox chooses every center and every retry.

In the simulator, real requests to a center that was down then took over four minutes of `keep_waits_beside_hiding_center`, all in the
client's retries. Such a request now fails at once, like a refused connection, and the test takes 18 s. The outbox still chooses the next center.
