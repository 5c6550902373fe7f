# Validator keys in another order stopped a center

**Found by** an independent tester (a model). `replace-validators` with the running keys in reverse order took effect, and the center gave no further receipt.

**Cause.** A validator takes its number from its key's position, and its peers' addresses from the numbers in `node.toml`.

**Fix.** `draft` and `submit` refuse a set in which a key of the previous epoch has moved. The cost: a validator that changes its number needs a new key. Keys that are all new cannot be checked
that way.

**Test.** `refuse_validator_keys_in_another_order`.
