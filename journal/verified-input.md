# Input means what was written, or is refused

A review gave 32 small files, of which none had the right result. Half were silent: 10 A went out as 0.1 A and was shown as
`10.0 A`, a checksum replaced a function code, and an unclosed quote dropped two of three burns. The readers had one habit in
common: they looked for what they knew, and ignored the rest.

## Packets

The decoder already encoded its result again. That proves that the display explains the bytes, but not that the bytes
explain the input, and an error that both directions share cancels out. Now the encoder also decodes its result.

| Question | Options | Choice |
|---|---|---|
| Overlapping fields | A rule for each pair of causes; or compare the decoded values with the given ones | Compare. Over 2,000 random layouts it accepts exactly those that an independent model accepts. |
| A fixed value under the length or checksum | Always a placeholder, as in Yamcs; never; or only if it is 0 or correct | The last. A function code of 0 looks like a placeholder, so one nonzero value under the checksum refuses the whole dictionary. |
| Rounding | Half a count, as in Yamcs; to the digits typed; or none | None, and the error names the nearest value. "To the digits typed" turns 1 into 1.4. |
| Unknown constructs | A list of those to refuse, as before; or a list of those that are read | Those that are read. No list of refusals has a misspelling. PeakSat has `sizeInbits="8"` twice, which is accepted only because 8 is the default. |
| The calibrator's direction | Guess from the valid range; a command-line option; or ancillary data | Ancillary data: the digest covers it, so no block or order changes. An older dictionary shows the raw value and both readings. |
| `leastSignificantBitFirst` | Refuse, as before; reverse the bits; or take it for the processor's bit numbering | The last, for a byte or a little-endian field. Windhover's generator sets it on every little-endian type, and Yamcs ignores it. Their cFS dictionary went from 186 to 383 of 383 commands with the bytes of Yamcs. |

That dictionary also has its checksum at offset 6, before the function code, hence `cfs-swapped`. The round trip refuses one of
its commands: `SetSignal` fixes the length at 3, and its entries give 2.

## Tables

The `csv` crate accepts any quoting. Counting quotes is not enough, because two stray ones make a valid field that spans rows.
A field of several lines must therefore appear properly quoted in the source, and none of its later lines may have a row's
number of fields.

Refusing every unknown column would refuse most exports of station networks, and a warning for each would be ignored. So each
reader names the words that can change its meaning, such as status, zone, rate and unit. Finding a hemisphere column by its
values was rejected: a column `band` holds `S` too. Time zones by name are refused, not converted, because the satellite links
the same crate and would carry the database. Units are compared, never converted.

The TLE parser of the `sgp4` crate refuses blank fields and two-digit exponents. Rewriting lines for it would have needed their
checksums checked and computed again, which is most of a parser. Ours reads only what SGP4 needs, and a property test compares it
with the crate's.

## Plans

A plan file does not say which bookings its author knew. Its modification time is lost in transit, and a version in the file
would not survive a station's scheduler. So `plan update` looks at the effect: a file that reverts a planner's change needs
`--keep-changes`, or `--revert-changes` with the exact count, which a script cannot pass blindly.

Overlaps on one antenna are refused only for added passes. The reference scenario's plan has 227 of them, and must keep running.

## Memory

| Job | Cause | Change | Result |
|---|---|---|---|
| 8.5 million predicted passes in 4 GiB of address space | The rows, and then 653 MB of text, were built in memory | Write to the file | Still aborted |
| | A filter hid the size hint, so the contacts' vector doubled to 805 MB | Collect, then filter | 0.87 GB resident |
| 301 satellites for a year | Each simulated satellite copied the plan into its topology, at 40 bytes for each of 2 million contacts | Topologies share the plan | With 24 centers, 1.9 GB after four processor minutes, instead of an abort at the start under a limit of 8 GB |
| Long simulations | Each of a log's copies stored every ancestor of each leaf amid filler: 38% of the heap | Store every fourth level | Half the memory (134 to 68 MB), but 17% more processor time in three pairs of runs. So a log switches only at 14,000 nodes. |

What remains is mostly the simulated disks. With every fourth level and 6 centers, 4 satellites took 165 MB for 30 days, 100 took
186 MB for 5 days and 294 MB for 15, and 301 took 1,016 MB for 3. The [limit](../docs/testing/scenarios.md#generated-plans) extrapolates
from these. A whole year of 301 satellites would take about six processor hours, and was not run to its end.
