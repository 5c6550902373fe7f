# Staged rollouts and installed images

## Problem

A campaign gave an image to all its satellites at once, so a bad image reached the whole fleet. A predecessor orders the commands of one
satellite only. Nothing listed which image a satellite has.

## Who enforces the order of stages

| Option | Verdict |
|---|---|
| A client approves each stage after the previous one | Rejected. It needs a person or an online key per stage, and a faulty client can skip the wait |
| Gateways or validators withhold a later stage | Rejected. The root-final proof of an approved order is public, so one faulty gateway can uplink it |
| The root chain records each success and releases the next stage | Rejected. It adds state to the root's transition, and a sweep to each stage |
| The gate starts an order only with the signatures of the satellites that it names | Chosen. It trusts only those satellites, whose word is all that exists about a run |

The order's extension `prerequisites` lists pairs of a satellite and a command. Only the ends of a stage's chains are listed, and only in the starts of
the next stage's chains. An earlier release cannot decode the extension, and format 3 refuses it, so no such satellite runs a stage early.
A Merkle root over the previous stage would lift the limit of 100, but a gateway would then need the campaign to know what to collect.

## How the outcomes reach the target

| Option | Verdict |
|---|---|
| Count the reports that satellites flood anyway | Rejected. They pass no barrier of the target, so a success could overtake a cancellation. Direct passes carry none, and a carrier keeps only the newest 64 |
| Attach them to the bundle, and withhold that until then | Rejected. The image would start only after the previous stage. The planner and the alerts would take the waiting command for an undelivered one |
| A message for the target, behind its barrier | Chosen |

A gateway that holds the command collects the reports from its store, or from its validators as for a lost predecessor. It sends them once they decide the
command: all successes, or one failure. Carriers take them on the routes of commands, for 24 hours and up to 2 MiB, a quarter of that per sender. The target
verifies each on arrival and stores only its kind, so a timed stage needs no pass after a restart. Until then the command is due last there, so its image delays no other.

Orders with prerequisites need two signers, because each makes every gateway track up to 100 outcomes.

## What it relies on

- A success under a replaced key may be forged, and releases nothing. The stage then expires.
- `effect-unknown` and `wrong-incarnation` stop the rollout, although a lost boot may have run the load. A success that arrives first takes precedence.
- A faulty gateway can withhold evidence, which any other gateway supplies.
- A stop takes one round trip per stage to be signed. The status shows it at once, from the first failure.
- Later stages have no forecast, since the trials model no downlink.

## Installed images

The list is derived from the reports of software loads. A digest in each chain head would also cover images that were installed by other means, but the
gate does not know what the flight software runs, and the history proof already proves every load. Loads are ordered by their signed times, clamped between the ledger's times of the
order and of the outcome, because link numbers repeat after an old disk. The server's archive keeps each satellite's loads from its last success on.
