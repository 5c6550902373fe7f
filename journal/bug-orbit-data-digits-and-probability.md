# Times with ten fractional digits were refused, and a CDM's probability was dropped

**Found by** an independent tester (a model).

**Cause.** The time parser takes nine digits. The error of an unreadable `COLLISION_PROBABILITY` was discarded, so the approver saw a summary without it.

**Fix.** Further digits are cut, and a timestamp token's are rounded up. A Fortran exponent is read, and any other value is shown as unreadable.

**Cost.** None.

**Test.** `ignore_digits_below_a_nanosecond` and `show_every_stated_probability`.
