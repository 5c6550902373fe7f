# A command overtook a cancellation that its validator had deferred

**Found by** an independent tester (a model). Once a principal had 32,768 open cancellations, validators deferred its next one, and still released the command.

**Cause.** Commands and cancellations had separate shares, each in log order, and nothing connected a command to its cancellation.

**Fix.** An authorized cancellation is never deferred on arrival. It displaces the share's oldest one, which gateways have had. If a deferred cancellation has authority over an
open command, or over one that opens later, the tracker resumes it outside the limit, and withholds the command until then. One per command suffices, so the limit on commands bounds them.

**Rejected.** Exempting only the cancellations of open commands: the command may be in another center's log. No limit at all: one operator could exhaust a validator's memory.

**Cost.** A second temporary index, of 20 bytes per deferred cancellation. No format changes. A validator does not repeat a displaced cancellation whose command is in another log until its share has capacity.

**Test.** `command_shares::release_each_cancellation_before_its_command_despite_full_share_of_cancellations` in `orbital-finality`. The satellite's limit of about 2,000 unproven commands
[delays no cancellation either](bug-cancellation-beyond-quota.md).
