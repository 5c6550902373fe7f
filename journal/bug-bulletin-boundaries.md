# The text of a bulletin was confused with its elements

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A first TLE with tabs or quotes was omitted, and each satellite got the next one's passes; a regression | Any line that did not start like an element line was header or trailer | A line with 30 digits, or a line number and a catalog number, is never removed | `take_no_damaged_element_set_for_header_or_trailer` |
| AMSAT's legend, a leading date and the trailer `NNNN` were refused | Any long line that starts with `1 ` began the elements, and any short last line was a name | The same rule, and a list of end markers | `read_bulletin_with_legend_or_short_trailer` |
| The header's last line became the first satellite's name | The line before the first TLE was always a name | If no later set has a name, it must look like one and be the only line | `take_no_name_from_header_of_bulletin_without_name_lines` |

A header of one short line directly above the first TLE cannot be told from a name, and any other short last line cannot be told from a truncated file.

**Cost.** A header line with 30 digits is refused, with its number.
