# The HTTP server holds no author's key, and search has its own small index

## Who signs?

| Option | Drawback |
|---|---|
| The server holds users' keys and checks passwords | one compromised host has both operators' keys, which ends the two-person rule |
| The server logs everything under its own key | the log no longer shows who submitted an entry |
| The server returns a digest for the user to sign | the user signs blind, so the server can substitute a burn |
| **Users encode and sign; the server relays** | a client needs borsh: about 130 lines of Python |

Tokens are signed by the principal's own key and checked against the registry, so revocation is governance's and the server
has no credential store. The Python verifier shares no code with the Rust one (it uses arkworks, not blst), and it accepted
the first real proof on its first run. Its test changes every value of a proof file in turn.

The Python client first cached its next sequence number. Using one key from both Python and the command line then failed
with `sequence-conflict`. Retrying on that error would let a lying server cause a duplicate entry, so the client now asks
for the number before each submission. [python-binding.md](python-binding.md) replaces the second verifier and adds a safe retry.

## Search

A center logs 1.7 billion entries a day, and a page must come in under 100 ms at 100 million.

| Option | Assessment |
|---|---|
| An index inside each validator | seven copies, on the disk that the latency target depends on |
| SQLite or an LSM tree with one index per filter | not measured; an estimated 100 bytes or more per entry, with random writes for digests |
| One bitmap of blocks per field value | a combination of three common values that is itself rare hits every block |
| **Per block of 262,144 entries, posting lists by (kind, satellite, client), and 256 digest buckets** | chosen: about 13 bytes per entry, written once and sequentially |

A block has a few thousand distinct triples, so reading its key list answers any combination exactly. The worst case is a
query that matches nothing: 382 key lists, 29 ms. Caching key lists in memory would cut that, at a cost that grows with the
log; we left it.

## Unauthenticated connections

A connection that sent half a header stayed open without limit (the test waited 60 s), and nothing bounded their number.

| Option | Assessment |
|---|---|
| Refuse new connections at a limit | a token arrives only after the accept, so 512 idle sockets would lock out every user |
| A limit per address | all users behind one proxy or tunnel share it |
| **Close the oldest unauthenticated connection, once it is 0.5 s old** | chosen; without the minimum age a burst of users would evict itself |

hyper's header timeout does not cover the TLS handshake, the detection of HTTP/2 or an unread response, so the lifetime is
enforced around the whole connection.

## Forecasts

The console lists commands every second, and each list computed every forecast again. With 20 pending commands in a fleet
of 31 (debug build, ten requests), a list took 0.39 to 0.53 s and 0.46 s of the server's CPU. With forecasts kept for a
minute it takes 0.05 s and 0.04 s of CPU.
