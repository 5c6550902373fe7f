# A rebuilt center hid its commands while it fetched their epoch

**Found by** a test, `lose_no_root_final_entry_and_rebuild_the_center_from_its_mirror`, on an overloaded machine.

**Symptom.** `command status` took the whole request timeout, and then showed only what other centers had logged, although two mirrors were up.

**Cause.** A lookup spans all epochs, and new validators refuse it until they have fetched the earlier ones. The client turned to the mirrors only in an outage of the newest epoch, which was healthy.
Load only made the fetch outlast the timeout, as any long log does.

**Fix.** An outage of any epoch that a query needs opens the mirrors.

**Rejected.** Letting the validators answer `Unavailable` fails while three have finished and four have not.

**Cost.** A lookup that has waited 1 s probes each epoch. If a mirror answers first, the report lists the center as unread.

**Test.** `find_command_at_the_mirror_while_its_rebuilt_center_fetches_the_earlier_epoch` in `orbital-client`.
