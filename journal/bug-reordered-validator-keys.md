# Validator keys in another order stopped the center

**Found by** an independent tester (a model). After `replace-validators` with the running keys in reverse order, the center gave no receipt, and logged nothing.

**Cause.** A validator took its number from the position of its key, but paired each configured address with the key at that address's configured number.

**Fix.** When consensus starts, the validator asks each configured address for its key, once per second until the key is one of the epoch's, and dials that member there.
The configured numbers remain the first guess, so a set in the usual order connects as fast as before.

**Cost.** One more handshake with each peer per start of an epoch.

**Test.** `run_epoch_that_lists_the_keys_in_another_order` in `tests/ground`.
