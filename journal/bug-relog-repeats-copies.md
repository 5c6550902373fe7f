# A `relog` from a second profile can copy entries twice

**Found by** a review (by a model).

**Cause.** The second call finds the first one's copies by their markers. It skips a center without a quorum, and a key with over 4,096 submissions since the closing, and reports neither.

**State.** Open. Refusing while a center is down would block the recovery that needs `relog`, and a test requires the copies then. The fix is an index of the markers at validators and mirrors, which was not attempted.
A repetition from the same profile is not affected.

**Test.** `copy_each_entry_once_although_the_first_key_has_logged_much_since` is expected to fail.
