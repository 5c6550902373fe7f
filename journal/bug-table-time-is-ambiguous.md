# A campaign table read `86.400` as 86.4 seconds

**Found by** an independent tester (a model), by reading.

**Cause.** With a semicolon or tab as the delimiter, a point can separate thousands. Only arguments were checked for that, and not times or durations.

**Fix.** Each number in those five fields is checked too. Timestamps and `T+86.400s` are not: Orbital prints them so, and no spreadsheet does.

**Cost.** None.

**Test.** `read_units_decimal_commas_and_times_of_a_table_or_name_the_ambiguity`.
