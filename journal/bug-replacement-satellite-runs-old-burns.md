# A replacement with a retired satellite's number ran that satellite's burns

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a validator's restart, the replacement ran a burn that the retired satellite had run, and one that the retirement had voided. In a
related case a retired satellite returned with its own key, and its burn read as ready but was not sent until a gateway restarted.

**Cause.** An order names a number and an incarnation, and neither a retirement nor a new key changes them. A validator also remembered a command as
released after gateways had dropped it as unauthorized.

**Fix.** `draft` and `submit` refuse a new key for a retired number. The root cannot refuse it, since satellites of every release must compute the same
registry. A command whose class changes is released again.

**Wrong guess.** The first check compared only the registries before and after. A second tester put `retire-satellite` and `set-satellite` into one file, which
looked like a key rotation, and the burn ran twice. The check reads the actions too.

**Rejected.** Allowing the number once every command has expired: root blocks have no time, so only a lower bound on the retirement's is known.

**Cost.** Each replacement takes one of 1,000 numbers.

**Tests.** `refuse_a_new_key_for_the_number_of_a_retired_satellite` on real processes; `release_a_command_again_once_its_target_has_returned` in `orbital-finality`.
