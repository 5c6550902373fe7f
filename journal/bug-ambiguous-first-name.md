# A first name without elements renumbered the fleet

**Found by** an independent tester (a model). [An earlier fix](bug-bulletin-boundaries.md) covered only names that resemble another one.

**Cause.** The parser guessed that every other line above the first name was a header, although without `--names` the number of each satellite depends on that guess.

**Fix.** Without `--names`, a header line that has the format of a name is refused. The error names both readings. AMSAT's bulletins end their header with such a line, whose text
is therefore known to the parser. Any other header is skipped with a note.

**Failed attempt.** The first fix refused only a line as near to the first element set as the sets are to each other. A name and a blank line still renumbered the fleet.

**Cost.** A title cannot be told from such a name, so a short one needs a `#`, a colon or `--names`.

**Tests.** `refuse_line_that_is_either_a_header_or_a_name_without_elements`, `describe_header_that_precedes_satellites_in_file_order`.
