# A log had one mirror, so root-final entries could have one copy

**Found by** an independent tester (a model), three times on real processes.

| Trigger | Effect |
|---|---|
| The mirror is down for 15 s, a third center is up, and the log's center is then destroyed | Root-final entries were lost. In one run the whole epoch became unprovable. |
| A center is retired, and its mirror is later destroyed | The whole retired log was lost. |
| A center is retired, and then its mirror | The next mirror stored 0 entries while seven validators offered them. |

**Cause.** Four places each took the first of `list_mirror_centers`. A mirror of an active center asked only that center. Copies from
a retired center did not count toward the three that confirm the signature of a replaced key, and a retired center's log always has such
signatures: its gateway's. A removed center also never stated that it lacks a log, so a last copy was never accepted.

**Fix.** `list_assigned_mirrors` names two mirrors, also for a retired center, and an anchor waits for either. Every center is a possible
source, retired ones included. A mirror turns to third centers only while five validators of the origin fail or lack the anchor. Otherwise one
hostile center could slow down both mirrors, and every validator would poll the whole fleet for each log.

The limit of 50 s for a hazardous command is gone, with its estimate of the backlog. It existed because one mirror could be hostile, and it
made unmirrored entries root-final whenever an honest mirror was catching up. A mirror that is dead, slow or lying is simply overtaken by the
other. Without a bound of its own, though, each anchor of an earlier interval would have restarted a command's hour, so that hour runs from the entry.

**Rejected.** Choosing a substitute when the mirror fails: a copy starts at index 0, and would take days.

**Cost.** Three copies of each log instead of two, and each byte crosses the WAN twice: [15.0 Mbit/s per center against 7.6](earlier-measurements.md#mirrors). No format or message changes. If both mirrors are behind
and one grows, a hazardous command waits up to an hour instead of 50 s; in a fleet of two centers the one mirror can cause that alone. With
both mirrors down, or without a WAN, entries still have one copy.

**Tests.** `copy_every_root_final_entry_while_either_mirror_is_down` in the simulator; `holders::*` in `orbital-transfer`; `mirror_limit::*` in
`orbital-finality`; `add_use_and_retire_center_and_satellite_under_load` on real processes.

**Still open with two centers.** A mirror that claims one more entry per second sends what an honest one sends over a failing link. A burn either waits for both, or makes
unmirrored entries root-final for both. `delay_a_command_by_one_minute_at_most_behind_a_single_lying_mirror` is expected to fail.
