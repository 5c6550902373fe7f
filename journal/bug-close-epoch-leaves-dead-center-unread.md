# `close-epoch` of a dead center reported its log as unread

**Found by** an independent tester (a model), on real processes.

**Cause.** The scan for open commands gave a log 3 s. A read reports the end of a mirror only after the center has had a whole request timeout to return.

**Fix.** An operation that closes an epoch waits for the read, unless it also holds a revocation or a readmission.

**Cost.** With a dead center, its `draft` and `submit` each take the request timeout, 10 s, instead of 3 s.

**Test.** `list_the_open_commands_of_a_dead_center_before_closing_its_epoch`.
