# Joining Yamcs's command history

## Problem

In a trial by a model, Yamcs showed `Acknowledge_Sent: OK` for good, also for a burn that had expired. A bare packet has no user, comment or time, and a datagram that was sent during a restart
of the gate was lost in silence.

## Options

The facts about Yamcs are from the source of release 5.12.8.

| Option | Result |
|---|---|
| A link class in Java | It has every field, and could register a command option for the time. It needs a second language, a build per Yamcs release, and its own durable queue |
| Read only the history, and ignore the port | Simple, and loses nothing. But the history does not name the link, so a command that went over a backup radio would run twice, as would one that is replicated from another server. `GenericCommandPostprocessor` also does not store the checksum that it appends |
| Issue the packet at once, and look it up later | The order is signed by then, and a timed command would have run |
| **A packet and its entry together** | Neither alone issues anything, so a stray datagram no longer commands a satellite. It costs two requests before each order, and commanding needs Yamcs's HTTP server |

The exception is a restart. An entry that was sent in the 10 minutes before the gate's start is issued from its own bytes, if they are one whole packet. Anything older fails in
the history. The bound is a judgement: it covers a restart or an upgrade, and is short of a switch to another link.

## Exactly once

The entry's identifier and its order are one change of the queue. A separate store would have needed a second protocol between the two, and a queue that another gate adopts
would have taken the orders away from their records. So that queue has a fixed name, and is never adopted. An entry that has a gate's attributes is skipped too, which covers a lost disk and a clock that steps back.

Yamcs's packet counter starts again after a restart, so equal bytes do not identify an entry. The gate prefers the oldest one that was sent while it listened.

In a run of 1,500 burns over UDP in 64 s, with the gate killed after 700, the log had each once and in order. The history showed the last one 37 s after it was sent (debug build, loaded machine).
A single command was logged within 0.25 s, and shown within 0.63 s.

## What Yamcs imposes

- `UpdateCommandHistory` throws for any value but a string. `yamcs-client` ignores an acknowledgment without `_Time`, so the gate must write `CommandComplete_Time` as text. Yamcs casts it if the column exists, and otherwise creates a text column.
- Only Java code can register a command option, hence the time in the comment. A typo there would run a burn at once, so whatever resembles the word fails the command.
- The continuation token of `ListCommands` ignores the origin, which is part of the key. The gate pages by time.
- The first version used basic authentication. Yamcs then logged a login for each poll, so the gate now holds a token.
