# An unapproved burn could be approved after its replacement had run

**Found by** an independent tester (a model). The burn still asked for its approval, and `approve` succeeded. The gate would have ended it.

**Cause.** The group's check of an approval skipped the first command, which has no group link.

**Fix.** The start of another member refuses every approval in the group as `too-late`.

**Cost.** None.

**Test.** `refuse_approval_of_first_command_once_its_replacement_has_run` in `orbital-history`.
