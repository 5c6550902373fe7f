# The list of commands skipped entries and called itself complete

**Found by** an independent tester (a model).

**Symptom.** Without any fault, while campaigns were issued, `GET /v1/commands` lacked 85 of 1,800 commands, and in another run
approvals and cancellations. Later requests never added them.

**Cause.** All validators' attempts proved their lists into one map, in random order, and the page was that map once five had finished.
A sixth, cancelled attempt left a random part of newer entries in it, and the follower moved past the last one. Reading showed a second
way: an entry that was listed but could not be proven was left out, and the follower passed it.

**Fix.** A page ends at the third-largest index up to which a finished list is proven without a gap, so one honest validator vouches for
all of it. A listed entry that nobody proves ends the page, and then fails the read. In a lookup of one command it marks the center as unread.

**Wrong guess.** That bound alone can give a false end of the log: of five answers, two faulty and two lagging ones may be empty while one
names a ground-final entry. If any entry is proven and the page would be empty, the client asks until three validators list one.

**Cost.** In that case, a second round trip.

**Tests.** `end_page_where_an_honest_validator_has_listed_every_entry`, `list_entry_that_one_validator_of_the_quorum_names` and
`pass_no_listed_entry_that_nobody_proves` in `orbital-client`.
