# A campaign that Python refused for a conflict was released in part

**Found by** an independent tester (a model). A campaign of two submissions conflicted in its last step. The first 61 of its 76 commands were approved, and ran.

**Cause.** The server checked the conflicts of each submission, and not of the campaign.

**Fix.** A submission that approves a part of a campaign needs consent for the conflicts of every unapproved command.

**Cost.** Each part checks the conflicts of the remaining ones again.

**Test.** `test_release_no_part_of_a_large_campaign_whose_last_command_conflicts` in `python/tests`.
