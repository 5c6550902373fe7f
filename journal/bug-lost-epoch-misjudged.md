# Reports counted a lost epoch always, or never

**Found by** an independent tester (a model), on real processes, after rebuilding a destroyed center without a WAN.

| Reader | Symptom | Cause |
|---|---|---|
| Lists, HTTP and the console | Every later unapproved burn read "It may have run", for good | One unread log made its center unread for all commands |
| Lookups | A burn that was approved in the lost epoch, and had run, read as unapproved or as never logged | `FindCommand` lists what remains, and does not say that something is lost |

**Fix.** One rule, `is_newer_than_log`: a lost epoch counts unless the operations that ended it were logged before the order was created. A lookup asks for the end of each closed log that counts.

**Limit.** No entry dates an operation's effect. An order that is created while the closing is pending, and approved in the old epoch, which is then lost, reads as unapproved until its outcome arrives.

**Cost.** One more round trip for an unknown command, or an open one that is older than a closed log. After such a loss, an unknown command names that center as unread.

**Test.** `count_lost_epoch_as_unread_only_for_orders_that_precede_its_closing`.
