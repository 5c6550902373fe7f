# A burn waited for a predecessor whose record was lost

**Found by** an independent tester (a model), on real processes. A command had run, and 80 more. The satellite then started from an older or an empty disk. A new burn
that named the first command as its predecessor read as on time, and ended as `missed`.

**Cause.** Peers return only the newest 32 KiB of outcomes after a start, so the gate waited for a record that nobody sent.

**Fix.** A node that holds a command sends its target the signed outcome of the predecessor, if the target has not signed that it kept its disk since. The gate adopts it like any
returned outcome, also on earlier images. It also takes the record from `list_past_executions`.

**A second trigger.** A gateway keeps only a satellite's newest 256 KiB of signed outcomes, for 30 days, so after 1,200 further commands the successor still expired. A gateway now asks its
own center's validators for each predecessor that it holds neither as a command nor as an outcome (`FindOutcomes`). They answer from every log that they hold, closed and mirrored ones too.
A boot that had left the 16 remembered ones also counted as having kept its disk; it no longer does.

**Rejected.** Sending the outcome with each successor: it can be in another epoch's log. Keeping 60 days of outcomes: a gateway rewrites its whole record after each pass.

**A replaced key.** Such an outcome may be forged, so the gate never adopts it. Gateways send it all the same, and the gate holds the successor until operators confirm it
(`execute_successor_of_command_whose_outcome_has_a_replaced_key_only_after_a_confirmation`). That releases one command for one boot, and records nothing about the predecessor: otherwise one operator with
the leaked key could have a burn signed as executed. These options were only read, not built:

| Option | Obstacle |
|---|---|
| Adopt it | A leaked key could start a burn whose predecessor never ran, or end any command |
| Adopt it with a root proof from before the key's replacement | Validators keep only the newest root record |
| Send the chain from it to a link under the new key | It has no bound, and does not exist if the key was replaced with the disk |
| Two gateways vouch for it, each on the word of three validators | Gateways are trusted for nothing: two hacked ones with the leaked key could start that burn. It also needs a new message on both links |

**Cost.** One outcome per pass and waiting successor, unless the satellite has signed that it kept its disk. One new message, only within a center, every 10 minutes while an outcome is missing.

**Tests.** `recovery::execute_successor_of_command_whose_record_is_lost` and `execute_successor_of_command_whose_outcome_the_gateways_have_dropped` in `orbital-byzantine`, whose stand-in for
the validators answers the new request; `prove_requested_success_that_only_its_target_has_signed` in `orbital-finality`; and
`restart::start_successor_of_lost_predecessor_that_flight_software_remembers` in `orbital-command`.
