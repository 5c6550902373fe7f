# Validators on new machines could not fetch from the old ones

**Found by** an independent tester (a model), on real processes, with no fault.

**Symptom.** A center without a WAN moved to seven new machines. The old ones ran until their epoch was closed, as the manual said, and were then
switched off. No running node held any earlier entry.

**Cause.** A validator knows one address per center and number, which is its new peer's. Only a mirror could supply the earlier epochs.

**Fix.** A replaced validator dials the new addresses that its gateway announces, and serves the usual transfer requests on that connection. The
new validators count the old ones as one more center among their sources. The status shows an epoch that is still incomplete.

| Option | Verdict |
|---|---|
| A list of the old addresses in `node.toml` | Rejected: whoever omits it loses the data |
| The old validators announce their addresses | Rejected: a validator that listens on `0.0.0.0` does not know its own |
| An old machine takes the place of the peer with its number | Rejected: keys are often replaced because they have leaked, and could then block every repair |

**Cost.** One new service in the handshake. Old machines need this release to offer their logs.

**Test.** `fetch_the_closed_epoch_from_replaced_validators_at_other_addresses` on real processes.
