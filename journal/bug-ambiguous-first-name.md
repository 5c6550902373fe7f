# A first name without elements renumbered the fleet

**Found by** an independent tester (a model). [An earlier fix](bug-bulletin-boundaries.md) covered only names that resemble another one.

**Cause.** The parser guessed that every other line above the first name was a header, although without `--names` the number of each satellite depends on that guess.

**Fix.** Without `--names`, a line is refused if it has the format of a name and is as near to the first element set as the sets are to each other. The error names both readings. Any other
header is skipped with a note, since a title and a blank line cannot be told from a name and blank elements.

**Rejected.** Refusing every short header line: AMSAT's bulletins end their header with one.

**Cost.** A short title directly above the first name needs a `#`, a blank line or `--names`.

**Tests.** `refuse_line_that_is_either_a_header_or_a_name_without_elements`, `describe_header_that_precedes_satellites_in_file_order`.
