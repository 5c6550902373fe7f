# A command of an unread center read as "not logged"

**Found by** an independent tester (a model).

**Symptom.** While the center that had logged an approved burn was down, a lookup at another center answered 404, as for a command that
was never logged. That invites a second burn.

**Cause.** The lookup discarded the errors of all centers but the caller's.

**Fix.** `CommandNotFound` lists the unread centers. With any, it is retryable (HTTP 503) and names them. A center counts as unread also
if only a mirror answered for it. A retired center is read from a mirror that holds all its logs, whether or not the profile still has
its addresses, so that it does not stay unread for good.

**Rejected.** A new kind of error: the mission gate asks only whether its own center has a command, and must not wait for the others.

**Cost.** An unknown identifier gets 503 instead of 404 while any center is down.

**Test.** `name_unread_center_that_may_have_a_command` in `orbital-client`.
