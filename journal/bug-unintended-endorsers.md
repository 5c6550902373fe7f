# Endorsers were not what operators intended

**Found by** an independent tester (a model). A retired center stayed an endorser, an added one was excluded for good, an old operation enabled witness votes without endorsers, and `has_wan = false` was accepted beside endorsers.

**Cause.** The successor rule kept the old set if too few eligible centers remained. `draft` took its defaults from the head, and `submit` never looked at the resulting finality.

**Fix.** From format 5 on, excluded centers fill the set up to two. Default endorsers follow the pending operations, and the file names the excluded centers, which `submit` compares. `check_finality` refuses the other two cases.

**Cost.** None.

**Test.** `replace_a_closed_endorser_with_an_excluded_center_only_from_format_5` in `crates/core/protocol`, the unit test of `check_finality`, and `leave_no_added_center_out_of_the_endorsers` in `tests/client_cli/governance_waits.rs`.
