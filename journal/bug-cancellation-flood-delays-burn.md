# One operator's cancellations made another's burn miss

**Found by** an independent tester (a model). An operator logged 600 cancellations without authority. After a restart across its time, another operator's burn waited for briefings that
exclude its cancellation, and was missed.

**Cause.** Above 512 tags a briefing lists only the uncancelled commands that its sender holds, and carriers did not hold the burn.

**Fix.** A second briefing lists the cancellations of the operators who have few, and names the signers of the rest. The gate disregards those who may not cancel its command. It is a new
variant, which earlier images drop; they keep the first briefing.

**Rejected.** Omitting the flood from the existing list: an earlier image would take a valid cancellation in it for absent.

**Cost.** Up to 8 KiB more per briefing during a flood. A flood still delays an overdue routine command, which any operator may cancel.

**Test.** `cancellation_delivery::delay_overdue_burn_only_for_flood_of_cancellations_by_one_of_its_signers`.
