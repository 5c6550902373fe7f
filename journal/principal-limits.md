# Limits of principals

## Problem

Every operator commanded the whole fleet, for ever. A limit must hold on board, where a hacked center cannot lift it.

## Options

| Question | Option | Verdict |
|---|---|---|
| When a principal has expired | The gate compares its clock with the expiry | Rejected. Authorization would depend on time in every carrier, validator and history proof, and an approved burn would turn void on board without any entry |
| | The order's issue time or its leaf's time precedes the expiry | Rejected. The signer or its center chooses those |
| | The order's last start time precedes the expiry | Chosen. The gate already enforces that time, so authorization stays a function of the order and the registry, and a refusal comes at signing |
| Cancellations under an expiry | The same rule | Rejected. A cancellation has its target's window, so an operator could not cancel in the last 48 hours. The target's `not_before` counts instead |
| A revocation | Removes the limits | Rejected. The answer to a leaked key is a revocation and a new key, which would silently lift them |
| Validators | A rule of block validity | Rejected. It needs a common clock, and the gate does not rely on it. They refuse on admission |

A recovery command runs whatever the satellite's clock, so an expiry confines it only as well as that clock does.
