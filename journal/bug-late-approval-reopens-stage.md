# A late approval reopened a terminal `window-ended`

**Found by** an independent tester (a model), on real processes. A center answered reads but committed nothing, and an approval committed after the burn's last start time.

**Cause.** Any authorized copy made a command approved, whatever the time of its entry.

**Fix.** A copy that is logged after the last start time sets no stage beside an earlier copy. It still counts for a recovery command, which a gate without a clock can run, and once a delivery
is dated before that time or the target has signed anything but a refusal.

A block that is proposed before that time and commits after it has the earlier time, and needed [a watermark](bug-uncommitted-approval-reopens-stage.md).

**Cost.** The report does not name the late approver.

**Test.** `keep_terminal_stage_of_burn_whose_approval_is_logged_after_its_last_start_time`.
