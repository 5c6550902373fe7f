# A new command overtakes an overdue one after a restart (open)

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** A burn falls due while its satellite is off. After the start, the first carrier brings a new untimed burn of the same operator, which runs first.

**Cause.** An overdue command waits for the briefings of a gateway or two satellites. A new one does not, and a waiting command delays no other.

**Not tried.** The new command could wait for the same briefings. It would then need a second contact, which its forecast does not expect. Naming the first as its predecessor orders them.

**Test.** The expected failure `start_no_new_untimed_command_before_an_overdue_one_of_its_operator` in `orbital-command`.
