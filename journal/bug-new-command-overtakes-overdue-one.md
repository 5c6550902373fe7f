# A new command overtook an overdue one after a restart

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** A burn falls due while its satellite is off. After the start, the first carrier brings a new untimed burn of the same operator, which runs first.

**Cause.** An overdue command waits for the briefings of a gateway or two satellites. A new one did not, and a waiting command delayed no other.

**Fix.** A new untimed command waits for as long as an overdue one of its operator waits for those briefings. A timed one keeps its time, and a held one delays nothing, since that wait has no bound.

**Cost.** The new command can need a second contact.

**Test.** `start_no_new_untimed_command_before_an_overdue_one_of_its_operator` in `orbital-command`.
