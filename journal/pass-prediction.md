# Passes from orbital elements, and plans that keep their UTC times

## Problem

Operators have TLEs or OMMs, station coordinates, and pass lists in UTC. Orbital read only relative times and node numbers.
The goals were 3 s from Skyfield for passes of 2 minutes or more, and 10 s for a week of 301 satellites and 24 stations.

## Search

That week has 7,224 pairs of a satellite and a station, and 45,150 pairs of satellites.

| Option | Verdict |
|---|---|
| SGP4 every second | 180 million propagations before any pair is compared. Not built. |
| A grid of 60 s, and bisection at each change of sign | Misses passes shorter than the grid; the reference lists have passes of 14 s. Not built. |
| **SGP4 every 60 s, cubic interpolation, and steps of margin divided by the greatest speed** | 3 million propagations. A step cannot pass a change of sign, and one search serves stations and crosslinks. Interpolation is within 10 m in a low orbit. |
| The same, with each step outside a crosslink window longer by the shortest slot | Built and removed: 17.9 and 18.6 CPU-seconds became 16.2 and 17.4. We had expected a half. |

Ground passes take 3 CPU-seconds. Opportunities take 16, for 2.1 million crosslink slots at a range of 3,000 km.

## Checks against the sources

| Assumption | Finding |
|---|---|
| `sgp4::Constants::from_elements` is the standard model | It uses WGS 84. Element sets are fitted with WGS 72, so we pass those constants. |
| The crate reports a decay | It has no such error. We stop a satellite below 50 km or beyond 1.5 apogees. |
| It returns an error for any bad TLE | It subtracts from the checksum byte unchecked, which panics under our overflow checks. We test that byte first. |
| Its serde support reads OMMs | It requires fields that the standard makes optional, and ignores the frame, the time system and the theory. We read the keywords ourselves. |
| Every TLE is for SGP4 | Ephemeris type 4 is SGP4-XP. It is refused. |
| Skyfield's `find_events` is the reference for every orbit | For a 12-hour orbit it lacked crossings, and seemed to put us 19,890 s off. Skyfield's own elevation, sampled and bisected, agrees with all 83 passes within 0.8 s. The test uses that. |

The OMM keywords were checked against the standard's examples and tables as other implementations quote them, not
against the text of CCSDS 502.0-B-3.

## Times in files

A predicted plan counts from `--start`, and a fleet from its mission's start. A relative file that went from one to the
other would be shifted without any message.

| Option | Drawback |
|---|---|
| Write absolute `ionrc` times, or an `@` line | Simple readers of `a contact +START +END` fail. |
| Require `--epoch` on every command | One omission shifts the plan. |
| **Declare the epoch in a comment, or by both columns in CSV** | Two CSV columns can be edited apart, so the reader refuses rows that disagree. |

Of 367 re-saved variants of the nine kinds of input file, none was misread. One ordinary form, a node number written as
`1E+00`, was refused and is now read.

## One orbit model

The scenario generator had its own two-body model, last in commit 7501f25. Its shapes `polar-orbits` and `inclined-orbits` now use
the predictor, so a seed gives other passes than before, and these shapes have the predictor's limit of 40,000 satellite-days.

## Ambiguous element files

| Input | Result |
|---|---|
| A wrong checksum or line length | Refused, with the line number |
| Without `--names`: a short line without a colon above the first name, which can be a title or a name without elements | Refused, with the line number. Start a title with `#` |
| Without `--names`: AMSAT's header, or any other one | Skipped, with a note that names its last line |
| A sentence between two TLEs, or a mail's signature | Skipped. A remark that could be a name is refused; start it with `#` |
| An OMM for another body than Earth, frame than TEME, time system than UTC or theory than SGP4; SGP4-XP (ephemeris type 4) | Refused |
| An epoch more than 180 days from `--start` | Refused, unless `--max-element-age` allows it |
| An epoch more than 14 days from a part of the period | A warning |
| Two satellites with one catalog number | Refused, unless they have different orbits at one epoch, or the number is temporary (0, 70000 to 99999, 270000 to 339999, or from 700000000) |
| Two satellites with one name or international designator, of which only one has a permanent number | Refused. With `--names`, both numbers can belong to one satellite |
