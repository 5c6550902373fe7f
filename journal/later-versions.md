# Records and peers of a later version

A fallback image starts on the disk that its successor wrote. At 10e8ad4 a record that did not decode counted as lost, and the
next write replaced it: a satellite's votes, or a gateway's outbox.

Every record has a checksum, so one that is intact and does not decode was written by another release. The version byte alone is
not enough: the fast path added a variant to `votes` without changing it. A node therefore reports whatever it did not take from its
records, and no list of readable versions exists beside the decoders.

| Option for a satellite | Result |
|---|---|
| Refuse to start | Uncommandable. Right for a gateway, where an operator can start the other binary, and only that binary can log the outbox |
| Run without writing | No command can run at most once, and no rejoin survives a restart |
| Rename the record, and write a new one | Three copies cannot be renamed atomically |
| Write a successor, `votes-1` | Chosen. The first write is the switch. The satellite rejoins, which is already safe against votes that it does not know |

The later release must prefer the successor when it returns, since its own record misses what ran meanwhile. So the last successor
is the current record for all releases.

A frame's version byte precedes its authentication, and a bit error changes it in about 7 of a million frames at a bit error rate of
1e-6. Reporting the first such frame would raise false alarms, so a report takes three in a row.
