# An independent reading of the fast path

The model check of the [fast path](fast-path.md) has four satellites, at most four blocks and no readmission. A reader who had
not written the code looked for what lies outside it. Defects 1 to 4 each had a failing test in `fast_faults.rs` before their fix.

## Defects

| | Needs | Effect | Fix |
|---|---|---|---|
| 1 | A readmission, and one relay that withholds blocks | **P2.** A satellite resumed as soon as it had the certified base, and voted against an endorsed block that every gateway knew. That block can be final. The manual had listed this as an assumption, which no operator could ensure. | The readmission carries the highest reported endorsement, and the satellite waits for its block |
| 2 | Every gateway key once, and 3 Byzantine satellites | **A halt for good;** no block in 300 hours with 27 honest satellites. The four relayed branches were ranked by fast votes. A node keeps the first of two votes of one height, so three groups of nodes each contested their own branches, and none reached 14 denials. | Two of the four are the highest, whatever the votes |
| 3 | Every gateway key once | Denials of blocks that were no longer contested went out in every pass, before items and complaints: 100 messages after 100 endorsed siblings. The peer ignored them, so its summary never listed them. | Only those that a peer can use are sent: 4 |
| 4 | One Byzantine gateway | A gateway can now sign rejoin requests. It kept one from the proposer, and the satellite complained in its next pass with that gateway. Its anchors had been exempt for that reason. | The request is exempt too |
| 5 | Every gateway key once | With a released branch of 250 endorsed blocks, each message took 136 ms, in a search that was cubic in the branch's length | One search per endorsement: 1.5 ms. Both are single measurements in a test build. |

Options for defect 1:

| Option | Drawback |
|---|---|
| Name each gateway's last endorsed block | It may have no endorsement. No proposer then respects the lock, and no denial releases it. |
| Name the highest endorsed block | One faulty gateway voids the readmission with an endorsement that only it holds, or one that allows no fast vote and is not relayed |
| **Reports hold the blocks, the draft applies the fast vote's rule, and the operation carries the signature** | A report grows by the blocks in flight |

The first test for defect 2 passed. Nodes that lacked the honest votes filled their fourth slot with a common branch, and one
release followed another. The halt needs every node to hold a fast vote for the honest branch as well.

## What held

| Attempt | Why it fails |
|---|---|
| A proof with prepare votes, with fast votes for a committee change, or with a smaller `Q` | The phase is signed, and `Q` is in the hash of the committee. The gate reads only verified heads. |
| A signature that leaves before its lock is stored | A release alone is not synced, but every vote and denial syncs the whole record |
| A denial or fast vote after a rejoin | Every forgotten vote is for a block older than the nonce |
| A gateway's nonce that is certified in a lower view than a block that it forgot | Both fast locks would need certified ancestors in one view, and so both would follow the nonce |
| Eviction of the fast lock or the last endorsed block | Both branches stay |
| Gateway rotation, also away and back | Every block after the certified one is compared |
| `lock_rule = reports`; enabling the path in a running fleet | Enabling is refused under `reports`, and otherwise starts an epoch, which drops all blocks in flight |
| The emergency release under the default quorum | Both the operation and the replica refuse it. In committees of 4 to 6 it is refused exactly where `Q` equals the default. |
| A planner's changes | They reach the root only as later deadlines |

Those are results of reading. `random_faults.rs` had no fleet with a fast path, and now also injects random endorsed forks into
committees of 4 to 7, with Byzantine votes, restarts, wiped satellites and gateways, and rekeying. Its first version stalled in
5 seeds: after more than 256 pending anchors the test network lacked the merged anchor that validators send after each new head.
With it, 2,000 seeds passed; 1,136 had a fast certificate and 1,947 a release.

An attacker who keeps every gateway key and a Byzantine satellite can go on adding higher branches with a fast vote. That
prolongs a halt only while it holds the whole ground, and was not tested.

## Changed checks

| Change | Verdict |
|---|---|
| Three observer rules in [random-operators](random-operators.md) | Each follows the product's rule. The one for a late confirmation also accepted `missed`, and now only `expired`. |
| Explanations of `effect-unknown` | Too lenient: a cancellation or a late arrival explained it on a satellite that had never restarted. It now also needs a fault or restart of the target, or a wrong source of time. |
| Explanations of `missed` | Any node's clock error explained it. Another satellite's now needs a contact with the target. A timed software load may still always be missed, since a report does not say when its image was complete. |
| Seeds outside the fault model | Too lenient: lost votes were compared with the readmission under test, so a draft with too low a base would have excused its own fork. It must now cover every running gateway's certificate and view. Lost fast votes excuse nothing. |
| A burn needs a synchronized briefing (474f186) | Stricter: one case changed from an execution to none, and three were added |
| A packet after a timeout (f69c721) | As strict: one case now expects an exact refusal, and the other still expects the packet |
| The mission gate starts after the satellites (2d9992d) | No assertion changed |
| Wiped satellites in the promise check | Stricter. It had dropped the released key `wiped_satellites`, which now means a loss at any time, under the new rule. |
| The floor of P5 with a fast path | Too lenient: one sweep sufficed even before the path was enabled. It now applies only afterwards. |
| Other tests of the fast path's commit | As strict. The new model check keeps the old trees. The sequencer's own tests run without a fast quorum. |

One simulator seed then reported a command as accepted from an orphaned branch. The fork had begun 6 ms after its submission,
both branches held it, and the observer knew only the losing receipt. The rule now also reads the anchored branch of that log.
