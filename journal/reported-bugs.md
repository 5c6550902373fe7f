# The state of each reported bug

Independent testers (models) reported these bugs of 9ba1fb51, each with a script on real processes. A `K` or `W` number is a row of their list of known bugs and weakened tests, which is not in the repository.
*Fixed* means that the row's scripts held after the fix; each [entry](README.md#bugs) has its test. A second tester then tried to break each group of fixes. The fixes for what it found have had no further tester.

| Area | Row | State |
|---|---|---|
| Mission gate | A packet runs although cancelled, or twice; "heater off" before its burn; a mistyped time | fixed |
| | A packet or digest is lost | fixed, with K2. K3 in part: a full queue counts what it drops |
| | A port halts or the gate aborts; input is rejected or doubled | fixed. K84 needs a manual cancellation |
| | An unauthenticated port | open: K53, and K54 has only an option |
| Groups and the gate | A cancelled burn runs after a gateway's pause (K18, W6) | fixed; shown only in virtual time |
| | The superseded burn, both or neither run (K21, W5) | fixed. K36 has [no fix on board](bug-group-runs-twice-after-old-disks.md) |
| | A replacement drops its predecessor or stage; `cancel` prints `cancelled` and a burn fires | fixed |
| | Routine principals end a burn | fixed in format 5; before it, for a burn on board and in the clients. Open with a client of their own, if their order arrives first: a command beyond their expiry, and a limited owner's own burn |
| | Overlapping burns without consent; a countersignature reorders | fixed, the second in format 5. K35 in part |
| | A burn is missed after a disk stall or a corrected clock (K19, K28) | fixed; the soak was not repeated |
| | Signers cannot cancel, select or confirm | fixed |
| | A valid command is delayed, voided or run in part | both scripts fixed. Open: K20, K27, K42, K90, K110, K111, K114, and the old cancellation order in format 4 |
| Storage | Replacing disks loses entries; a slow archive stops mirrors; audits and scrubbers pass damage; snapshots block burns | fixed. K74 was not measured again |
| | A losing branch or its evidence is lost | the mirror's delay is fixed. Open: K11, K106 |
| | A restore hangs or fails | fixed |
| | Unsafe defaults | K5 and K88 fixed. Open: K4, K9, K12, K82, K102 |
| Root | A clock before the mission; a high satellite number | fixed |
| | A readmission orphans a burn or never resumes (K44, K68, K69) | fixed. K1 remains for a certificate that no ground node holds |
| | A message exceeds a pass | fixed in format 5, and refused before it. K71 is open, with an expected failure |
| | A returning gateway floods; a fast candidate; K8; data of 10e8ad4 | fixed; K8 only if a peer holds the acceptance |
| Governance | Key rotations; lost operations (K49); voided burns (K30); pending keys; the upgrade | fixed. A satellite with version 5 can still prove a replaced key |
| | Slow drafts (K73); endorsers and validators; tools (K67) | fixed; the package's build was not run for K67 |
| Status | A history proof or export omits a burn or signer | fixed |
| | A status denies a run, or gives 0% | the seed 930115 and the stopped center are fixed. Open: K33 |
| | A burn that will not run reads 100% | all scripts fixed. Open: K24, K29, K107 |
| | The console | rows 1 to 3 fixed, except the terminal's text and the alert's end. Rows 4 to 12 are open |
| | A stage goes back; the wrong image; an unread center | the image is fixed. Open: both stages, K25, K34 |
| | Smaller output | item 1 and part of item 4 fixed; the others are open |
| Clients | A read skips entries, or a search calls one absent | fixed; K22 by reading. Open: K31 |
| | `telemetry verify` | fixed. K61 has only an option |
| | A logged command reads as failed | fixed. Open: K32, with an expected failure |
| | The send window at 3 to 4 ms | open, not examined |
| | A submitter stalls or gets no result | all four scripts fixed. Open: K75, K85, K115 |
| Planner and formats | A restart cancels contacts (K50); wrong bookings | fixed. Open: K99 |
| | OEMs; timestamps; OIDC; long fractions; CDMs | fixed. Some valid signature algorithms are refused by name |
| Checkers | K17 and K23 | open: both checkers are still wrong |

Not traced: K26, K76, K83, K87, K89, K108, and most of the testers' leads. The seeds do not yet draw the new pairs of features, nor compare forecasts with runs under faults.

## Found while fixing

Three new testers found 19 bugs in 9ba1fb51. All are fixed but one: the attachment of an orphaned order reads as not found, because the lookup covers only a validator's active branch.
Five more testers found 28 faults in or beside the fixes, of which about half were regressions. Each has a fix; an empty disk without a WAN still reads as complete in a later epoch.

Leads without a script:

- Validators abstain from endorsing after an outage in which a head became final, which probably costs a second sweep.
- A validator's memory grows by 2.5 MB per epoch until its restart, and a few seconds without free descriptors end a node.
- A second `select` makes a new request if another order of the group was approved in between.
- The late-decision warning ignores a stopped center and the decision's own obstacles.
- A Python submission with a shared key once ended with an unknown result. The [order of validators](bug-submitter-returns-to-failed-validator.md) probably explains it.
