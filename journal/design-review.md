# Design review

**Problem.** The crates were written in parallel, so we expected logic written twice, wrong dependencies and files with
several jobs. The review is a model's, made without the authors' context.

## Method

- Scripts listed the dependencies between crates, unused dependencies, public items without a caller, free functions with
  equal names, and every word in an identifier. A search for repeated runs of six lines covered all source files.
- Searches by topic covered backoff, hex and duration parsing, atomic writes, percentiles, supervision and test fleets.
- Every page of `docs/` was read, and a script checked its links, anchors, paths, test names and options against the source.
- Only the largest source files and the search results were read. This was no review of the protocols' correctness.

## What changed

| Finding | Change |
|---|---|
| `contact-plan` depended on `config` for one function, so `root`, `sequencer`, `command` and `forecast`, which have no I/O, depended on file access, TOML and the log subscriber | The dependency is reversed: `config` has `read_contact_plan`, beside `read_genesis` |
| The finality machine (583 lines) held anchor rounds, branch comparison, and the handling of commits and heads | Three modules |
| The courier's root module (502 lines) also verified peer input and expired stored data | `intake` and `retention` are modules |
| Unix time, and in tests peak memory and a directory copy, were each written a second time | They use the existing functions |
| Public items without a caller, and two unused dependency lines | Removed |
| About 25 names used everyday words, such as `judge`, `guess`, `invent`, `liar` and `rig` | Technical terms |
| `--help` listed the subcommands in the order of their creation | Ordered by topic |
| The architecture page missed seven crates and two processes; one table of figures and two instructions were on two pages | Completed; each has one location |

## What looks duplicated and stays

| Code | Why it stays |
|---|---|
| Exponential backoff, in seven crates | Each is a few lines, with its own clock (wall time, mission time or passes) and its own rule for a reset |
| Four writes through a temporary file | They promise different things: three checksummed copies on a replaceable disk (`storage`), a large self-verifying blob (`relay`), a merge under a lock (`client`), and no durability (`cluster`) |
| Percentiles | Latencies use `hdrhistogram`. Scenario reports and plan estimates need exact ranks of a few hundred samples, in two or three lines each. |
| Hashing and layouts in `promise-check`, `python/` and `tools/contact_floor.py` | They check the product, so they must not share its code |
| `RFC6962_VECTORS` beside `ORBITAL_TEST_DATA` | We merged them, and had to undo it: external conformance runs set that variable |
| The CRC trailers of `search` and `storage` | `search` has no other use for `storage`, and needs no seed |
| `Submitter::cancel_unsent`, which the product never calls | It is part of the client library's interface, and now has a test |

## What remains

- The tests of `harness/byzantine` drive nodes on virtual time with a loop of their own (373 lines), as
  `harness/simulator/src/space` does. One driver should serve both.
- The simulator has its own validator driver, so a rule of the real driver can be missing from it.
- Three redial loops exist: in `net`, in the validator's mesh and in the gateway. The gateway's has a fixed delay of 100 ms.
- The validator, the mission control gate and `promise-check` each wait for SIGTERM or SIGINT in a few lines of their own.
- `crates/command` holds both the gate and the courier, and "gate" also names `mission-gate`, next to `gateway`.
- The `orbital` binary links the harness, including the hidden Byzantine subcommands. A build for production should leave
  them out. `orbital-satellite` alone is checked to be free of test code.
- Many files import `orbital_protocol::*`, which hides where a name comes from.
- Random tests select seeds in three ways: `ORBITAL_SEED` and `ORBITAL_SEED_COUNT`, `ROOT_SEEDS`, and `--seed`.

## Wrong guess

We expected copied code. The search reported 94 pairs and marked 76 as boilerplate; those of the others that we opened were
attribute lists and function signatures. The real duplicates were short and written differently, and only the searches by name and
topic found them. No file exceeded 600 lines.
