# Tree hashing

**Problem.** An append runs on the consensus thread, and took 275 to 330 ns per entry. The profile showed SHA-256 at more
than half. An entry costs four compressions: two for its 58-byte leaf input and two for a 65-byte inner node.

Best of 300 runs over 4,096 entries, one core of an AMD EPYC with SHA extensions:

| Variant | ns per entry |
|---|---|
| `sha2::Sha256`, leaf by leaf | 225 |
| the same, level by level | 226 |
| padded on the stack, `compress256`, leaf by leaf | 181 |
| the same, level by level | 189 |
| **32 inputs padded first, then compressed, level by level** | **134** |
| compression alone, on prepared blocks (the floor) | 126 |

The first guess was that the dependency of each parent on the previous hash was the limit. Going level by level removes
that dependency and gained nothing. The gain comes only when some time passes between writing a block and reading it, which
points to store-to-load forwarding on the block buffer (inferred, not confirmed with counters).

Alternating runs of `orbital bench fork` with 20 million entries, at a load average near 15: 2.9 to 3.3 million entries/s
before, and 4.8 to 5.5 million after. Clients use the same code to verify receipts.

A 16-lane AVX-512 SHA-256 might reach 40 ns (not measured). It would be hand-written cryptography, and hashing is now under
a seventh of a core at 1,000,000 entries/s.
