# A stalled command made earlier clients report a station as unreachable

**Found by** a review. While one command [awaited capacity](bug-gate-ignores-commands-beyond-quota.md), `orbital plan status` of 59c83e23 showed a healthy station as unreachable, and the quorum as unknown.

**Cause.** The gateway appended `stalled_commands` to every link report. That release cannot decode the suffix, and counts the gateway as one that does not answer.

**Fix.** Only the answer to the new request `GetLinkReportWithStalls` has the suffix.

**Cost.** An earlier gateway does not know that request, so clients must follow the centers, as in the [upgrade](../docs/upgrade.md).

**Test.** `explanations::name_limit_that_keeps_a_command_from_the_gate`.
