# A copy alone cannot show that it is complete

**Problem.** Several tools judged from one store or one quorum, and passed when it had nothing to say. Earlier entries had argued that no fix exists, which held only
for that one input. Each fix below adds a second source, or stops.

| Silent case | Second source | Rejected |
|---|---|---|
| Entries become root-final at one center. The alert's metric was absent if no mirror had confirmed anything since the validators' start | The other centers' statuses give `holding_center_count`. An unknown copy counts as none | A proof from each center: 3 requests per center and read. A count in every line of `log`: it would make two listings of one log differ |
| An audit passes a rolled-back copy | The current head, unless `--offline` | Requiring one of two flags: the default profile already names the fleet |
| An audit fails on an entry that a fork's culprits invented | Three validators with the same bytes | Passing every such entry, since `relog` omits one whose signature an insider destroyed |
| A list of control entries lacks those of a minority | Every holder, for the tail of a log with branches | Failing while one is silent: a destroyed center is the usual cause of such a log, and a faulty validator could block every list |
| A second profile repeats a `relog` | The logged markers, each compared with the copies that follow it | Scanning the logs: 6 hours at 20,000 entries/s are 432 million entries per center. A new entry kind: format 3 could not log it |
| A moved validator reads as complete | Three replaced validators, for every earlier epoch and each mirrored log whose writers are silent | |
| A restored validator accepts a revoked key | The object `revocations` | |
| A backup by 59c83e23 lacks a last epoch, and the operations that explain it | The operator, by `--allow-absent-last-epoch` | The earlier guess from the stored heads |
| A write-ahead log of 59c83e23 may be of another branch | The root's record of the fork. That release stored no receipt there, so peers supply all that can be proven | Refusing without a known fork: it drops acknowledged entries |

**Limits.** A holder that takes over 0.5 s to list its entries is left out, and [now named](bug-list-omits-entries-of-slow-holder.md). `relog` skips keys with over 4,096 recent submissions, and centers that are down;
the result is a second copy, never a lost one.

**Cost.** `orbital get` waits up to 1 s for a silent center, and the last page of a log with branches 0.5 s. `relog` makes one lookup per log and key that may submit. None of this was timed.
