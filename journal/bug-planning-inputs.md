# Incomplete elements were accepted, and ordinary files refused

**Found by** an independent tester (a model). Elements without a satellite that was in an outage were accepted, and it lost its later passes. TLEs with a bulletin's header or `/EX` were refused, as was
the column `Latitude (°N)`.

**Cause.** Only nodes with a pass in the next day were checked. Every other line of a TLE file was taken for a name.

**Fix.** Elements must have every satellite of the committee, so a dead one must stay in the file until it is retired. Lines before the first set are skipped, and those after the last one unless they can
be a name: skipping every line without elements would hide a truncated file.

**Tests.** `keep_predicting_from_last_valid_elements`, `read_elements_between_header_and_trailer_of_bulletin`, `read_station_headers_with_units_and_hemispheres`.
