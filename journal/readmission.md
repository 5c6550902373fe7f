# Readmitting satellites when no quorum is left

## Problem

A satellite that has lost its vote state waits until its rejoin request is final. With 11 of 31 waiting nothing becomes final,
and the root stopped for good although all 31 ran (C5). No protocol can recover by itself: the 11 may be the only ones
whose locks protected a final block. Someone must vouch for what they forgot.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Resume after a timeout | An attacker who can wipe and partition gets a fork with no human decision |
| Governance signs a new head or committee | Two offline keys could revert any block, and every verifier would need a new rule |
| A lower quorum for the rejoin block | The same loss of P2 |
| **Governance names a certified block; the named satellites take it as their lock** | The operation must act before it is final |

Certificates, proofs and intact satellites are untouched. The readmission is an ordinary operation in the pending pool.

## What the first sketch got wrong

- **A lock is not enough.** The satellites also forgot their prepare votes, and could certify a second chain in the same view.
  They now vote only in a later view. The readmission makes every satellite complain, or the view would last until its deadline.
- **The lock became a vote.** A restarted satellite signs its last vote again, and would have commit-voted for the base in an old
  view. It now does so only in its current view.
- **A readmission could be replayed** after a second wipe. It names each request's nonce.
- **The new nonce never reached the ground.** Pools kept one request per satellite, the first. The nonce now starts with a counter,
  a satellite that sees its own older request outbids it, and pools keep the greatest, at a bounded rate.
- **One faulty gateway could void the readmission** by reporting the greater nonce of an earlier start, which it had shown to
  nobody. The draft now names the request of every report.
- **Voting opened the gate.** A readmitted satellite still has its old incarnation and could repeat commands. It has its own standing.
- **Under the `reports` lock rule** a certified base may already hold the rejoin, so the report must name that incarnation.

The readmission is not stored: an old disk would otherwise bring it back. A restart before the rejoin is final needs another.

## Result

| Case | From submission to finality |
|---|---|
| Replicas on virtual time, 11 of 31 wiped, one seed | 4 h |
| 3 to 7 of 7 wiped or rolled back twice, both lock rules, 20 runs | 6 to 12 h |
| Real processes, 11 of 31 wiped, 1,200 times real time, one run | 7.3 h (22 s) |
| Real processes, 15 of 31 rolled back by 20 h, one run | 7 h (21 s) |

The model check does not cover readmission.
