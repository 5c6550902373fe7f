# The state of each reported bug

Independent testers (models) reported these bugs of 9ba1fb51, each with a script on real processes. A `K` or `W` number is a row of their list of known bugs and weakened tests, which is not in the repository.
*Fixed* means that the row's scripts held after the fix; each [entry](README.md#bugs) has its test. New testers then tried to break the fixes; the last section says which have had none.

| Area | Row | State |
|---|---|---|
| Mission gate | A packet runs although cancelled, or twice; "heater off" before its burn; a mistyped time | fixed |
| | A packet or digest is lost | fixed, with K2. K3 in part: a full queue counts what it drops |
| | A port halts or the gate aborts; input is rejected or doubled | fixed. K84 needs a manual cancellation |
| | An unauthenticated port | open: K53, and K54 has only an option |
| Groups and the gate | A cancelled burn runs after a gateway's pause (K18, W6) | fixed; shown only in virtual time |
| | The superseded burn, both or neither run (K21, W5) | fixed, but for a one-way pass that starts it through its predecessor (expected failure). Gateways prevent K36 if they hold the replacement; it has [no fix on board](bug-group-runs-twice-after-old-disks.md) |
| | A replacement drops its predecessor or stage; `cancel` prints `cancelled` and a burn fires | fixed |
| | Routine principals end a burn | fixed in format 5; before it, for a burn on board and in the clients. Open with a client of their own, if their order arrives first: a command beyond their expiry, and a limited owner's own burn |
| | Overlapping burns without consent; a countersignature reorders | fixed, the second in format 5. K35 remains across a partition |
| | A burn is missed after a disk stall or a corrected clock (K19, K28) | fixed; the soak was not repeated |
| | Signers cannot cancel, select or confirm | fixed |
| | A valid command is delayed, voided or run in part | both scripts fixed. Open: K20, K27, K42, K90, K110, K111, K114, and the old cancellation order in format 4 |
| Storage | Replacing disks loses entries; a slow archive stops mirrors; audits and scrubbers pass damage; snapshots block burns | fixed. K74 was not measured again |
| | A losing branch or its evidence is lost | fixed at satellites. Open: a killed mirror's last 4 s (K11), and the bound of 15 branches, which is reported (K106) |
| | A restore hangs or fails | fixed |
| | Unsafe defaults | K5, K9, K12, K82, K88 and K102 fixed. Open: K4, with an expected failure |
| Root | A clock before the mission; a high satellite number | fixed |
| | A readmission orphans a burn or never resumes (K44, K68, K69) | fixed. K1 remains for a certificate that no ground node holds |
| | A message exceeds a pass | fixed in format 5, and refused before it. K71 is open, with an expected failure |
| | A returning gateway floods; a fast candidate; K8; data of 10e8ad4 | fixed; K8 only if a peer holds the acceptance |
| Governance | Key rotations; lost operations (K49); voided burns (K30); pending keys; the upgrade | fixed. A satellite with version 5 can still prove a replaced key |
| | Slow drafts (K73); endorsers and validators; tools (K67) | fixed; the package's build was not run for K67 |
| Status | A history proof or export omits a burn or signer | fixed |
| | A status denies a run, or gives 0% | the seed 930115 and the stopped center are fixed, as is K33's one-way pass. Open: a gateway that lies or loses its disk |
| | A burn that will not run reads 100% | fixed, with K24, K29 and K107 |
| | The console | rows 1 to 3 fixed. Rows 4 to 12 are open |
| | A stage goes back; the wrong image; an unread center | the image, the key rotation and K34's lying validators are fixed. Open: the hazard table (expected failure), K34's clock, and K25, whose script holds although its cause remains |
| | Smaller output | item 1 and part of item 4 fixed; the others are open |
| Clients | A read skips entries, or a search calls one absent | fixed, with K31; K22 by reading |
| | `telemetry verify` | fixed. K61 has only an option |
| | A logged command reads as failed | fixed. Open: K32, with an expected failure |
| | The send window at 3 to 4 ms | fixed |
| | A submitter stalls or gets no result | all four scripts fixed. Open: K75, K85, K115 |
| Planner and formats | A restart cancels contacts (K50); wrong bookings | fixed, with K99 |
| | OEMs; timestamps; OIDC; long fractions; CDMs | fixed. Some valid signature algorithms are refused by name |
| Checkers | K17 and K23 | corrected, and read by a second reader. The step `hacked-center` was not run again |

Not traced: K26, K76, K83, K87, K89, K108, and most of the testers' leads. The seeds do not yet draw the new pairs of features, nor compare forecasts with runs under faults.

## Found while fixing

| Testers | On | Finds | State |
|---|---|---|---|
| Three | 9ba1fb51 | 19 | fixed |
| Five | the first fixes | 28, about half of them regressions | fixed |
| Three | the fixes for those | 20 | fixed; three entries name a remainder: [ports](bug-port-misjudges-replacement.md), [deciding centers](bug-repetition-center-depends-on-reader.md), [descriptors](bug-idle-connections-exhaust-descriptors.md) |
| Two | the fixes for those, the remaining bold rows and the speed work | 5 regressions, and 3 leads | the regressions and two leads are fixed |
| One | [joint committee changes](joint-committee-changes.md) | 3 | the change is reverted. Open: a readmission's draft demands `--override-locks` under load without need |

No tester has seen the fixes for the last two rows, nor those of `node.next_key`, postponed operations, the finality deadline, overtaken anchors and cancelled announcements. The send window, the overlapping syncs, the new defaults,
the planner's changes, forecasts, confirmations and one-way passes were only read, or not examined.

Failing seeds, not traced: 4800084 (an orphaned command could have started), 4800242 (a governance operation never took effect) and 4800305 (a command could have started earlier).

Leads without a script:

- At speed 600 on a saturated disk, up to four burns per run expired although a pass could have delivered them, also on 9ba1fb51.
- Two tests of `tests/ground/moves.rs` failed in 2 of 10 heavily parallel runs, with no message kept. 86 later runs passed.
- `keep_promises_and_detect_each_corruption` violated `accepted-is-not-missed` in 3 of 9 runs at a load average over 200, probably for lack of CPU.
- One cancellation had no uplink and no outcome in a run with snapshots on a starved host.
- Root-final batches of outcomes are logged again in each pass, and commands beyond a full gate probably too. `campaign list` then took 172 s for 6,000 commands.
- A mission gate reads only at the center of its port's newest command, so it does not fail over from a destroyed center without a new packet.
- The repetition of an approved timed burn conflicts with its own first identifier. A repeated packet keeps two pending acknowledgments in Yamcs.
- With `sign_hazardous_commands`, a lost routine packet is waited for like a burn.
- A gateway that holds an alternative but not its selection can release an overdue default.
- A generated key that was never registered makes `node.key` unprovable.
- With a corrupt `group` object and no `archive_group`, a restore names a record's checksum as the cause.
- A validator's memory grows by 2.5 MB per epoch until its restart.
- A second `select` makes a new request if another order of the group was approved in between.
- The late-decision warning ignores a stopped center and the decision's own obstacles.
- Python's `submit_entries` once raised `epoch-closed` in a planned change of validators.
