# A satellite's orbit is a list of arcs

**Problem.** Of several element sets, only the one nearest to the start was used. After a burn of 5 m/s, 33 of 43 passes in 72 hours were absent or up to 420 s early. Ephemerides (CCSDS OEM) were refused.

**Decision.** Each element set applies from its epoch, and each OEM segment within its usable period. The predictor samples each such arc by itself, searches each for passes, and joins intervals that touch.

| Option | Why not |
|---|---|
| One table of samples that switches between sets | The position jumps at an epoch (420 s are 3,000 km). The cubic would overshoot there, and the search's bound on the speed would grow with the jump |
| The set with the nearest epoch | It applies a burn half an interval before it occurs |
| The OEM's own `INTERPOLATION` and degree | A second implementation for a recommendation. Hermite through four states has degree 7, and with states 10 minutes apart its passes are within 1 s of those from the TLE |
| The shared 60 s grid for segments | It needs samples beyond a segment's ends, and extrapolating closely spaced states diverges. A segment gets its own grid |

These options were judged on paper; only the chosen one was built.

**Frames.** `sofars` gives precession, nutation and leap seconds. EME2000, MOD, TOD and TEME agree with Skyfield 1.55 within 10 m in Earth-fixed coordinates, with UT1 set to UTC.

**A wrong guess.** A test expected identical passes from a set alone and after an earlier set. The search starts at another time, so a bound can round to the other second.
