# A target discarded every command of a pass, behind a cancellation that it had already applied

**Symptom.** Of the random seeds 2,000,000 to 2,000,299 at fb31d512, three failed with "it could have started". Seed 2000047, which had failed
once before, passed there. All four cut the target's downlinks and then restart it.

**Cause, in seeds 2000098 and 2000245.** An inventory lists each recently ended order under `Tag::from_command`. A cancellation that only its owner
signs has that same tag, so the gateway took it as known and left it out. Its manifest still named it, since the outcome had not come down. The target
had forgotten the retired tag in its restart, so the barrier stayed unsatisfied for the whole pass. A carrier that has seen only the outcome needs no restart for that.

**Fix.** A manifest's tag is satisfied by an outcome that ends any order. `accepted` and `cancelled` do not count: neither ends a cancellation.
Rejected: another tag for ended orders. It would send every applied cancellation once more, and change the inventories of a fleet in flight.

**Seed 2000069** was the observer's error. A new untimed command waits with an overdue one of its operator, as `docs/gate.md` says, and the
observer did not know that rule. It now requires the same pass for both.

**Wrong guess.** The first test used a cancellation entry, whose tag differs, and passed without the fix.
