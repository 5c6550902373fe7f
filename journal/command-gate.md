# The on-board gate

Problem: a command must run at most once, only with the authority that its class needs, and the satellite must say
honestly what it did. Everything between the ledger and the satellite may be hostile, and the satellite's own disk and
clock may be wrong.

## What the gate signs for a bad bundle

| Option | Result |
|---|---|
| Sign a final refusal | A hacked gateway strips one signature and kills the genuine command. Rejected on paper |
| Sign a refusal that is not final | "Refused" followed by "executed" misleads operators, and a gateway can make the satellite sign without limit. Rejected on paper |
| Sign nothing and store nothing | Chosen. Refusals exist only for reasons that lie in a verified order |

`reject_every_single_bit_flip_of_bundle` flips each bit of a bundle, then checks that the genuine one still runs.

## Cancellation

The first format named only the command's identifier. A gate that does not know that identifier cannot tell "never arrived"
from "ran and was pruned", nor how long to block it. Embedding the whole order would make the type recursive. Instead the
identifier is a hash of (satellite, incarnation, `not_after`, order hash), and a cancellation derives its target from
its own fields. Cancellation and target therefore expire and are pruned together, at no cost in bytes.

Wrong guess: the cancellation's window first started at the current time. For a command that starts in ten days and lasts
thirty, that window exceeds the cap, so the command could not be cancelled. Found by reading. It now copies the window,
and the gate ignores its `not_before`.

## Old disks

The choices of this section and the next failed in review; [gate-after-start.md](gate-after-start.md) replaces them.

Root rule 9 finds a rollback through the satellite's own votes. It misses a disk that lacks only an execution: a timed burn
that ran between two passes, with no vote since.

| Option | Result |
|---|---|
| Rejoin on seeing an own outcome that the disk lacks | Outcomes of earlier incarnations and pruned commands look the same, so it would rejoin for ever. Rejected on paper |
| Adopt such outcomes as records | Chosen. It needs no rejoin |
| Adopt them whenever they arrive | The gate opens with the root's state exchange and wins the race. `never_repeat_command_after_rollback` runs the burn twice (mutant `gate-opens-before-outcomes-return`) |
| Keep the gate closed until a peer has returned them | Chosen. The cost: after a reboot, a timed command waits for the next two-way pass |

A first peer that lies still defeats this. Waiting for two peers would cost a second pass after every reboot and not stop two liars.

Votes and gate records share one disk record. With two, a corrupt gate record beside intact votes would reset the gate
without a new incarnation.

## Clock

Expiry uses a persisted high-water mark, and start times use the current clock, so both err toward not running. The mark is
written with each vote and hourly. Ledger time is not used as a lower bound: five validators could then expire every command.

## Quotas

The first version bounded records per class only. One operator could fill the routine and cancellation classes with windows
years ahead, and revoking the key freed nothing, because authorization was checked only at the start time. Now one operator gets
half of a class, a window must open within the longest validity, and a registry change refuses waiting commands at once.
The quota follows the first valid operator signature; the submitter in the leaf is only the center's word.

## Checks

All 25 fleet tests passed on their first run, which says little. Seven mutants in `mutants/` (`no-gate`, `gate-*`,
`satellite-executes-before-sync`, `gateway-forgets-outbox`) each fail the test that is meant for them.

| Figure | Value |
|---|---|
| Peak record bytes per quarter of a simulated year (4 satellites, one burn a day, 4-day windows) | 10,346; 10,474; 10,506; 10,538 |
| Peak memory with two 8 MiB images, three runs | 30,844; 31,708; 30,816 KiB |

The three runs streamed blobs to disk instead of encoding them in memory. Without that the peak was 30,732 KiB, so the change
was dropped.

## The reserves

Beyond an operator's limit of waiting commands, the gate admits three further groups of up to 128 each:

1. any command in the hour before its start, or in the day before it if it must be held;
2. in that hour, timed commands whose tolerance ends within 2 hours, and commands that wait only for a predecessor's lost outcome;
3. commands that wait for no confirmation, predecessor or image.

Recovery commands have a reserve beyond these. A cancellation beyond a limit that also names unseen commands cancels the waiting ones at once, and is recorded when its operator's share has space.
