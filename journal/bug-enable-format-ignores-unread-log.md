# `enable-format` voided a replacement in an unread log

**Found by** an independent tester (a model). Without a WAN and with a center down, the operation only warned, and the replaced command ran.

**Cause.** The list of changes that need every log lacked format 5, which voids the replacements of principals that are limited to routine commands.

**Fix.** It is on that list if such a principal exists.

**Test.** `need_every_log_for_format_5_only_with_a_limited_principal`.
