# A campaign table took MBps for Mbps

**Found by** two independent testers (models).

**Symptom.** The columns `Rate (MBps)`, `Rate MBps` and `rate_MBps` filled an argument `rate_mbps`, with a value that is eight times too small.

**Cause.** Names match in any case, also where their suffix is a unit. Only a unit in brackets was checked, and only against the dictionary's.

**Fix.** Where a column's last word or its unit matches the end of a name, `m` and `b` must agree in case, since that tells milli from mega and bits from bytes. Requiring all letters to agree would refuse `Frequency (Hz)` for `frequency_hz`.

**Test.** `reject_unit_of_a_column_if_the_case_of_a_suffix_leaves_its_scale_open`.

**Cost.** `Rate (Mbps)` is refused for `rate_mbps` if the dictionary has no unit. The error names the column to write.
