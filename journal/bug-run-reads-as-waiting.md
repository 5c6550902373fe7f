# A command that had run read as waiting or failed

**Found by** independent testers (models), in four forms:

- A successor that ran in an uplink-only pass read "It waits on board", with a start hours ahead. So did a load whose image was completed in one.
- `--wait` exited with "ended as window-ended" for a burn whose outcome was still on its way.
- An approved burn that was not root-final at the end of its window was terminal, awaited an outcome, and later changed its stage.
- The console forecast burns that had run, were voided or were being cancelled, and said "It may have run" days before a burn's time.

**Cause.** The explanation, the forecast and `--wait` each had their own rule. The explanation inferred "may have run" from the absence of a
forecast, whose trials assume that a command has not arrived.

**Fix.** `prospect.rs` in `orbital-history` has the only rules: `may_have_run_given`, `find_start_obstacle` and `is_settled`. A forecast is
removed unless they allow it, also after the server's cache. An approved command is terminal only with an outcome or as `outcome-unknown`.
A request that lacks its second signature ends with the command that it names.

The logs alone were not enough in either direction. Counting every accepted, due command as possibly run would have said so of each step of a
campaign that waits for next week's burn, and of each load during days of transfer. Requiring a logged uplink misses an entry that is late.
`RunEvidence` therefore adds the predecessor's verdict, an upper bound on the image bytes from the contact plan, and gateways that are silent or
have unlogged entries.

**Cost.** An untimed command has no forecast from its uplink on, nor while a center is unread or a gateway that has had a pass is silent.
`--wait` on an approved burn that misses its window lasts until the target's outcome, or 48 hours. A forecast of a due, unsent command asks
each gateway for its status. No format changes.

**Tests.** `prospects::` and `reports::give_every_command_a_terminal_stage` in `orbital-history`, and
`await_outcome_of_successor_exactly_when_its_predecessor_may_have_run` on real processes.
