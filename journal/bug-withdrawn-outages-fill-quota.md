# Withdrawn outages used up the limit on notices

**Found by** an independent tester (a model). After 8 declared and withdrawn outages, a principal with none in force could not declare one.

**Cause.** Nodes keep a notice and its withdrawal until the period ends, and notices had a fixed eighth of the share.

**Fix.** No release can discard a superseded notice, so the limit cannot count only those in force. Notices may instead use up to half of the share while plan changes leave it free, and drafts then rely on
fewer differences. The error and the manual state the real rule. With a share that is full of plan changes, the limit stays an eighth.

**Tests.** `admit_notices_into_unused_share_without_evicting_differences`.
