# A burn at the end of its window was accepted, and always missed

**Found by** an independent tester (a model). With `execute_at` equal to the window's end, burns were on board early, read "100% on time", and ended `missed`.

**Cause.** The window's end cuts the tolerance, here to 0 ms, and nothing checked what remained.

**Fix.** A default window grows by what is needed. An explicit one is refused, with the end that it needs, if it leaves less than the default tolerance, or than a smaller given one.
Refusing every cut was rejected: a long tolerance with a shorter window is a valid way to say "until the window ends". The cost is that refusal.

**Test.** `leave_time_to_start_at_end_of_window`.
