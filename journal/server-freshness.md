# The HTTP server confirms its state for each request

After a restart the server held the genesis head for about a second: it accepted a revoked token and denied a root-final
entry. A pause had the same effect. A search reported `indexed_until` from the newest epoch while an older one was empty.

| Option for the root head | Assessment |
|---|---|
| Catch up once at the start | misses a pause |
| Save the head | misses whatever happened during the downtime; kept as a lower bound |
| A lease of one second | a token works for a second after `governance submit --wait` has returned |
| **Ask validators after the request has arrived** | chosen: one round trip, which concurrent requests share |

A center without a gateway confirms an old head, so the server asks all centers after a start or a pause, and once a
second. It detects a pause as a gap between ticks of either the monotonic or the system clock.

Failing every request when no center answers would turn `OrbitalCenterStopped` into `OrbitalServerDown`. The overview and the
metrics therefore use the last confirmed head, and the overview states its age.

| Option for search | Assessment |
|---|---|
| Only correct `indexed_until` | callers ignore it: our own Python client and console did |
| Fail whenever the index has a gap | one epoch with lost entries would end all searches for good |
| **Wait; then `503` while indexing, or `is_complete: false` if the log is unreadable** | chosen |

The median of the validators' reported sizes can miss an acknowledged entry, and one faulty validator can inflate the
maximum. Each validator of a quorum therefore proves the size that it reports. With 2 million entries in an old epoch and
an empty index, the first answer came after 3.0 s and held the match.

The same review found that a deleted index block was never rebuilt, and that an idle subscription outlived its token.
