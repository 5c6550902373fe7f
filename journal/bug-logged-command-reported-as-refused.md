# A logged command was reported as refused

**Found by** an independent tester (a model), once, with a hanging archive.

**Symptom.** `command issue` exited with status 1 and "refused", although the command was logged and ran later. A repeat would have run it twice.

**Cause.** The status is read after the receipt, and the error of that read was returned like one of the submission.

**Fix.** No failure after a receipt looks like a refusal:

| Where | Now |
|---|---|
| `issue` and `approve`, of commands and campaigns | A warning, the identifier and status 0. With `--wait` an error that says that it is logged |
| `cancel` and `confirm` | An error that says that the request is logged. Success would hide that it may need a second signer, and a repeat is harmless |
| A campaign of several submissions, of which a later one is refused | `PartlyLogged`, in Python `partly-logged`, with the number of logged orders |
| Python's lookup after a claimed conflict, and its read after a booking | Code `retry`, and not that of the read |

The HTTP server already answered `retry` for a failed proof of a logged submission. The console repeats the same order, which runs once.

**Two omissions,** found by an independent tester (a model), by reading. Python passed on `retry` and connection errors without saying that earlier orders were logged; they are `partly-logged` too.
The command line printed `ground-final` after any failed read, although a fork may have followed the receipt; it prints `logged`, and `status` is `null`.

**Tests.** `report_order_as_logged_although_its_status_cannot_be_read`, `count_logged_commands_of_campaign_whose_later_submission_is_refused` in Rust and Python, and
`test_report_no_refusal_of_logged_submission_whose_lookup_fails`. The first one gave the tester's message through proxies; the hanging archive was not repeated.

**Cost.** Status 0 no longer implies a full report: `stage` can be `null`.
