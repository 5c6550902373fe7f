# One approver can give both signatures through a mission gate

**Found by** a review of the documented limits. **It is open.**

**Symptom.** Whoever can send to a command port gets the gate's signature on a burn, and can then approve it with their own key.

**Cause.** A bare packet names no sender. Take two runs: in one the gate's operator sends a burn through mission control, in the other the approver
does. The gate receives the same bytes from the same socket, and the ledger the same two signatures. Whatever refuses the second run refuses the first.

| Option, none built | Assessment |
|---|---|
| Authenticate each packet | Mission control would have to change, which the gate exists to avoid |
| Count the gate's signature as nobody's | Sound, but each burn needs two approvers, and satellites in flight release it after one |
| Accept only local sockets of the gate's own user | Keeps out other users of the machine, but not those of mission control or of a tunnel. A datagram carries no user, and a script's socket is closed before the gate can look it up |
| Log a hazardous packet unsigned, until the operator has approved it too | Sound on every satellite, but the documented steps, one packet and one `approve`, would then execute no burn. As an option it would not be the default |

The flight software's port is similar. It belongs to another program, so only that program or its host can restrict who sends to it.

**Test.** `refuse_approval_by_sender_of_telecommand` is expected to fail.
