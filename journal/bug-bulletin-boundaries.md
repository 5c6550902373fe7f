# The text of a bulletin was confused with its elements

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A first TLE with tabs or quotes was omitted, and each satellite got the next one's passes; a regression | Any line that did not start like an element line was header or trailer | A line with 30 digits and a fraction of 8, or with a line number and a catalog number, is never removed | `take_no_damaged_element_set_for_header_or_trailer` |
| AMSAT's legend, a leading date and the trailer `NNNN` were refused | Any long line that starts with `1 ` began the elements, and any short last line was a name | The same rule, and a list of end markers | `read_bulletin_with_legend_or_short_trailer` |
| A header with two timestamps was refused; a regression of the first row's fix | That fix took any line with 30 digits for elements | It also needs the fraction, and no time of day | `read_bulletin_with_many_digits_in_its_text` |
| A first name without elements was omitted, which renumbered the fleet | It was taken for a header | A header is refused if it has `No GP data found`, a `0 ` name, or a name of the file with other digits | `take_no_name_without_elements_for_header` |
| The header's last line became the first satellite's name | The line before the first TLE was always a name | If no later set has a name, it must look like one and be the only line | `take_no_name_from_header_of_bulletin_without_name_lines` |

A header of one short line directly above the first TLE cannot be told from a name, and any other short last line cannot be told from a truncated file.

A first name without elements that resembles no other is [refused as ambiguous](bug-ambiguous-first-name.md).

**Cost.** A header line that resembles elements or a name is refused.
