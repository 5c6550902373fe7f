# Python could not read UTF-16 files

**Found by** an independent tester (a model).

**Symptom.** `issue_campaign` raised `UnicodeDecodeError` for a table that the command line accepts. Key files had the same defect.

**Cause.** Both were decoded as UTF-8.

**Fix.** One function selects the encoding by the byte order mark. It has no cost.

**Test.** `test_read_campaign_and_key_in_utf_16`.
