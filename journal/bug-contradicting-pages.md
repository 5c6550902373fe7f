# Pages of the manual contradicted each other

**Found by** a review that listed every promise.

| Subject | Cause | Fix |
|---|---|---|
| A destroyed center | Two pages put `close-epoch` into the operation that replaces the validators, which orphans entries whose anchors are on their way | It is a later operation, unless the validators are untrusted |
| A refused submission | Three pages described three layers | The library's page says so. One case [was a bug](bug-refusal-after-role-change.md) |
| `forwarded` | The precedence of outcomes, history proofs and exit codes omitted it | They name it, as the code does |
| The loss bound, the gate's rules, revocations, voided commands, roles, searches, later formats, `outcome-unknown`, the checks | One page left out a condition that another stated | Each states or links it |

A second review found six that were left: the retirement of a center with dead validators also closed their epoch at once, and five statements lacked a condition. They were the mirrors' loss bound,
"at most once" for recovery commands, "throughout" for an upgrade, the observer's two sweeps under witness votes, and `forwarded` in the help of `command issue`.

No test compares pages. The fixes cost nothing.
