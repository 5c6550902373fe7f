# The runbook's upload did not restore a lost plan

**Found by** an independent tester (a model). `command upload plan.ionrc` exited with 0, and the gateways still lacked the plan.

**Cause.** The registry names the plan's compact encoding, and the command sent the file's bytes. A dictionary in another encoding than UTF-8 differed in the same way.

**Fix.** The command sends the encoding whose digest the registry names, and otherwise the file as an image. It costs one attempt to parse the file.

**Test.** `upload_plan_in_the_encoding_that_the_registry_names`.
