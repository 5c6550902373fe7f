# A deferred command could overtake its cancellation

**Found by** an independent reviewer (a model), by reading. A node with a full quota of cancellations deferred a command and its cancellation for an unknown key, and then stored only the command.

**Cause.** No quota applies to the cancellation of a stored command, but the cancellation was tried first, and its refusal was ignored.

**Fix.** A cancellation that exceeds its quota is stored again after the deferred commands, before any message leaves.

**Cost.** None.

**Test.** `keep_deferred_cancellation_of_deferred_command_beyond_the_quota` in `orbital-command`.
