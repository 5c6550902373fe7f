# A closed output turned a failure into exit code 0

**Found by** an independent tester (a model). If the reader of its output had exited, `command cancel` returned 0 for a burn that was not cancelled, and `approve --wait` for one that never ran.

**Cause.** Printing the result failed with `BrokenPipe` before the result was judged, and that error counts as success so that `log | head` works.

**Fix.** A result is printed like any other line: a closed pipe does not end the subcommand. Only listings stop there. It costs nothing.

**Test.** `fail_unauthorized_cancellation_although_output_is_closed`.
