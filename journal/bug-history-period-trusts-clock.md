# A history proof was complete without a burn of its period

**Found by** an independent tester (a model), in three forms. After one boot with a fast clock, that boot's `start` link closed the period, so an unedited export and a truncated proof both omitted a later burn.
With a slow clock, the burn's link was in the file and was not listed.

**Cause.** The time of logging bounds a link's signing only from above, since a link can wait on board for days. The period's end took it for a lower bound. The list then trusted the satellite's date alone.

**Fix.** Only a statement with a lower bound from the ground ends a period: a head, by its gateway's time of reception, or a link with the copy of an order that was logged later. Every run between the two
boundary statements is named unless a ground time places it outside. It is among `commands` if the satellite dates it inside, or the heads of its boot are absent or off by over a minute; otherwise it is in `adjacent_runs`.

**Options.** Listing all those runs in `commands` is simpler and as sound, but a healthy satellite's proof would then list hours of runs outside its period. Trusting the date between two correct heads is not sound,
since an author can omit the wrong heads between them.

**Cost.** The file has version 2. The end of a period needs the next two-way pass, or a later command's outcome for a satellite without one. A file of version 1 is checked under its own rules, and its gaps are derived under the new ones:
otherwise a forger would write version 1. So one that ends with a link now has the gap `after-last-point`, as the pinned file of `verify_file_of_version_1` does; that test now expects the gap and rejects every edit.
The error that remains is the transmission delay of one head.

**Test.** `clock_faults::` in `orbital-history`, with a seeded property test over clock steps, restarts, carriers and omissions.
