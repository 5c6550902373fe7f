# Validators bound cancellations at admission, and then release them all

## Problem

A validator tracked 32,768 cancellations of one submitter. A further one displaced the oldest to a spill file. Three indexes then found the displaced
cancellation of each open command again, judged its authority, and withheld the command meanwhile. That was a second judge of authority beside the gate, and its
slots assumed one command per cancellation. With [causal delivery](causal-delivery.md), no node evicts a cancellation, so the bound must be where an operator sees it.

## Decision

Validators refuse an excess before they order it; [the limits](../docs/protocol/formats.md#cancellations) are per submitter. What is logged is released. The tracker lost 139 lines.

| Option | Result, by reading |
|---|---|
| Keep displacing and attaching | It never runs in format 4, where 5 MiB admit about 7,000 cancellations. Format 3 alone would keep it |
| Track any number | Admission is local to a validator, so one faulty validator and one operator could exhaust the memory of the others |
| The same limit in both formats | 512 KiB hold about 650 orders of format 3, and a campaign has up to 2,000 commands |
| **A larger limit in format 3, and the deferral of commands as a backstop at 262,144** | Chosen. Only a submitter who has bypassed admission, or had that many open before the upgrade, can have a cancellation deferred |

Clients of format 3 cannot decode the typed refusal, so they get its text as `Invalid`.

## A wrong guess

We took "may cancel alone" and "an entry proves it" for the same rule. They differ for an operator without the approver role who has issued a hazardous command
for another owner, since anyone can add a signature to evidence. They also differ for the approver of a second copy, which the HTTP API does not show. The Rust client
logged an entry without authority and reported it as requested, and the API refused the entry that it had asked for. Both rules now use `CommandOrder::permits_cancellation`, and such a signer
takes the order of format 3, which the target judges by its copies. Counting any signature on the evidence would have given every operator a veto.

## Limits

A target with evidence takes about 450 bytes for a short packet, by estimate. An approver who cancels a campaign of over 1,100 commands of one satellite therefore needs a second center, or
must repeat the call after a pass. Its owner needs 58 bytes each.
