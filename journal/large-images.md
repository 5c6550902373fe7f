# Images of 64 MiB in 64 MiB of memory

## Problem

A node held every image in memory, rewrote a partial one whole every ten minutes, and copied it again to start the load. Two images of 8 MiB took a
satellite to 31 MiB.

## Options

| Option | Verdict |
|---|---|
| Map the file | Rejected. Touched pages count as resident, and it needs `unsafe` |
| A chunk store with its own I/O in the courier | Rejected. Simulated wipes, rollbacks and bit flips act on the records that a node returns as effects |
| Records of 1 MiB. The node keeps a weak reference to a segment whose write is queued, and reads the disk once the driver has dropped it | Chosen. It needs no acknowledgement of a write, and a simulator without files keeps everything in memory |

The chaining value of every chunk stays in memory, 512 KiB for the largest image. Each read is verified against it and falls back to the backup. The first
segment has the name and layout of a96668e5's single record, so old records open, and a fallback to that release refetches all but the last 1 MiB.

`Execution::image` stays for images of up to 8 MiB, so that existing flight software compiles and works.

**Wrong guess.** The first version wrote segments with the courier's state, every ten minutes. On the test's fast link a whole image arrived in
between, and the satellite peaked at 68 MiB. A full segment is now written at once.
