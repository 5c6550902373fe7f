# Adding and retiring centers

`add-center` had passed every seed, because no test started the center. Its validators refused to start: they looked for their center in
genesis. Removing that check was not enough. With no log of its own in genesis, a validator counted as having adopted its stored heads, so
after a restart an outdated gateway could have given it an older head than its disk's. It now publishes nothing until a head names its
center, and starts from the stored head of epoch 0.

## Addresses

| Option | Result |
|---|---|
| Addresses in the registry | A new encoding, which satellites on 10e8ad4 cannot read. An address also differs by site, behind a proxy |
| Gateways announce each other | A hacked gateway chooses what every node dials |
| Edit the files and restart | 48 restarts for one center, and each gateway's restart closes the fast path for a sweep |
| Processes follow their files | Chosen |

A client's session indexes validators by position, so `serve` replaces its whole server when its profile's addresses change.

## Retirement

A `RemoveCenter` action would stop every satellite on 10e8ad4, which is also the fallback image. Closing the log and giving the gateway a
discarded key needs no new encoding, but ends the fast path for good: an endorsement takes every gateway in the registry. Three such
retirements out of six would also stop the sequencer.

So the retired gateway's BLS secret is public, and the others sign for it. An endorsement still needs every active gateway. New nodes
also demand a sequencer quorum among the active ones, and a quorum of those plus all retired ones is always a quorum of the whole, so
old and new satellites accept the same honest blocks. The Ed25519 and X25519 keys are constants without a known secret. With a public seed for all three,
anyone could have connected as that gateway.

A satellite releases an outcome only after proofs from two centers, and one on 10e8ad4 counts retired centers. With one active center its
chain would fill up and block commands, so the draft refuses to go below two.

## On real processes

`grow_from_six_to_seven_centers_under_load` adds center 1007 and a satellite that only it reaches, runs a command through both, and
retires them. A debug build on an overloaded machine logged only 11,500 of 20,000 entries/s meanwhile, since the test keeps at most 5,000 in flight.
A release build on 32 idle cores logged 158,700 entries at 19,982/s; no submission failed, and the longest interval between receipts was 82 ms (one run each). Four satellites on 10e8ad4 followed an addition and a retirement, with fast
certificates and no view change.

That second run showed what the test had missed: every command report warned that the retired center had not answered, and would have
done so for good, because a mirror proves no absence. A closed log has a known size, so a client now accepts the answers of a center of which
a quorum stores all of it.
