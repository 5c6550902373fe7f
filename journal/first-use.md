# First use

A model that had written none of Orbital used it from the README and `docs/` alone, and read the source only afterwards, to
fix what it had met. The cluster had 4 satellites and 2 centers at speed 600, on a 32-core machine with a load average of
150 to 350. No person has tried it yet.

## Steps

| Step | First attempt |
|---|---|
| `cargo install`, `cluster init`, `cluster up` | Passed |
| A burn from Yamcs 5.12.8 through the gate and approval to execution | Passed, after working out how to start Yamcs |
| Forecast | Shown at issue, at approval and in the console; see below |
| Find the burn in the console; verify it from Python; export the history as CSV | Passed |
| Add a principal by governance | **Failed** after one `sign` with a wrong key; passed with a new file |
| Rotate a gateway's key, then send a command | Passed |
| Back up, restore and restart a validator | Passed; it caught up from 112 to 118 entries |
| Change the burn's duration in a store and in a backup, then audit | Both caught, but the entry was named only with `--reference` |

Three hazardous commands were followed from forecast to execution. Times are mission seconds.

| Approved at about | Forecast at the target | Executed | Remark |
|---|---|---|---|
| 22,800 | 46,339 | 60,017 | The root changed its view meanwhile, which a forecast does not predict |
| 225,800 | 255,816 | 255,901 | |
| 22,900 | 46,339 | 46,359 | The first row's plan in a new cluster, without a view change |

The cause of the view change was not established. At speed 600 heartbeats are 1 s of wall time apart, so the machine's load
is a likely one.

## Obstacles and fixes

| Obstacle | Fix |
|---|---|
| `governance sign` accepted any key. The signature could not be removed, and the root refused the file however many governors signed it. | The draft records the governance keys, and `sign` refuses others. Comparing with genesis instead would refuse the right keys after a rotation. |
| In a `commands.csv` with semicolons, `1.500` and `1,500` were both silently read as 1.5 s. | Refused as ambiguous, with both spellings. With commas as the delimiter a point stays decimal, because the generator writes such times. |
| Title rows, `Submit S` and `1001.0` in `commands.csv` were refused. | Accepted. A command above the header is an error, since sorting a sheet puts it there. |
| One edited byte in a log of 118 entries was "among entries 104 to 4199". | The next intact record bounds the range: "at entry 104". |
| The Yamcs configuration had `${...}` ports, no start command, and other ports than the gate's example. | A walkthrough in `docs/mission-control.md`, run as printed. |
| The governance example revoked `operator-2`, whom every other page uses as the approver. No page said how a new principal gets a profile. | Both are in `docs/governance.md`. |
| A command whose window had ended unapproved stayed pending in the console, and `status` asked for its approval. | Both say that it was not approved in time. |
| A root-final command still showed a future time for root finality. | Shown as `reached`. |
| The console showed signers as numbers. | Names from the registry. |
| A missing role gave "no valid signature of an operator"; the console's short identifier gave "Invalid string length"; a wrong audit path gave "Unable to canonicalize filesystem root"; refusals and HDTN errors were printed twice; Python named a wrong role as "x not in tuple". | Each names its cause once. |
| `orbital serve` ignored `ORBITAL_CLUSTER`. | It takes `--cluster`, like the other clients. |
| Telemetry for satellite 99 of a fleet of 4 was logged without comment. | A warning. It is not refused, because a retired satellite can still transmit. |

## Files as Windows and spreadsheets save them

ION and HDTN plans, `commands.csv`, scenario and workload files, node and client configuration, genesis, proofs, operations
and public keys were each rewritten in 11 to 60 ways: line endings, delimiters, quoting, number formats, extra rows. Apart
from the CSV cases above and deliberate changes of a value, each gave the same result or was refused with its cause. Of 60 CSV variants, 25 gave the same
result before and 30 after; 29 are refused, and one has no rows. UTF-8 and UTF-16 with a byte order mark were tried separately,
and the command line read both.

## The tutorial

The only path from an empty directory to a burn needed Java and Yamcs. The [tutorial](../docs/tutorial.md) needs neither.
`tests/tutorial.rs` reads its commands from the page and compares their output word by word, apart from numbers: a separate
script would pass while the page went stale. Writing it showed these obstacles:

| Obstacle | Change |
|---|---|
| At speed 600 the default window of 48 hours ends after 288 s, while a reader is still between `issue` and `approve`. A test would never notice. | The tutorial passes `--valid-for 30d`. |
| After one burn, 12 of the 16 lines of `orbital log` were JSON, mostly hashes and signatures, from "client 4294902761" and its peer. A plan change was hexadecimal. | One line of text each, from "gateway 1001". An outcome reads as "reported", because `log` does not verify the satellite's signature. |
| `command status` printed a delivery as JSON. The demo and one error about plans printed `T+…`. | Text, and UTC. |

## Not fixed

- `cluster up` cannot restart one node of a running cluster. After a restore or a key rotation the node is run by hand, and
  `cluster down` does not stop it.
- The Python client reads a secret key file as UTF-8 only. `orbital key generate` writes no other encoding.
- HDTN JSON with `4.0` as a node number is refused, with its line.
