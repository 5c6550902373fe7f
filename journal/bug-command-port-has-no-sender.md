# One approver could give both signatures through a mission gate

**Found by** a review of the documented limits.

**Symptom.** Whoever could send to a command port got the gate's signature on a burn, and could then approve it with their own key.

**Cause.** A bare packet names no sender, yet the gate's signature counted as a person's. Take two runs: in one the gate's operator sends a burn through mission control, in the other the approver
does. The gate receives the same bytes from the same socket. So no fix keeps the old steps, one packet and one `approve`.

| Option | Assessment |
|---|---|
| Authenticate each packet | Mission control would have to change, which the gate exists to avoid |
| Count the gate's signature as nobody's | Satellites in flight would still count it |
| Accept only local sockets of the gate's own user | Keeps out other users of the machine, but not those of mission control or of a tunnel |
| Log a hazardous packet unsigned, and let any two people sign it | An existing script's single `approve` would succeed, and release nothing |
| **Log it unsigned, and let its owner sign first** | Chosen, and the only one that is always on. Such a script fails with the cause |

**Fix.** The gate logs a hazardous packet without a signature. Its operator, the order's owner, signs with `approve`, and then an approver does. Satellites of every release enforce this, because the
first signature does not exist until then.

**Two regressions,** found by an independent tester (a model). Governance did not list an unsigned packet among the commands that it voids. Once its owner had signed and was revoked, the report fell back to
the unsigned copy. `void_unsigned_packet_with_its_owner` and `name_revoked_owner_who_has_signed_packet_of_mission_gate` cover them.

**Cost.** One more step and entry per hazardous packet, and an upgrade step. A site whose approvers cannot reach the port can keep the old steps with `sign_hazardous_commands = true`. No format changes.

**Other users of the machine.** `allowed_users` accepts a TCP connection only if the kernel's table of sockets names one of those users as its holder. It is off by default, because an existing mission control system may run as
any user. A UDP sender can close its socket before the gate looks, so UDP has no such check. `accept_only_open_connection_of_an_allowed_user` tests it.

**The flight software's port** has no fix in this project. A datagram goes from its sender through the kernel to another program, and no code of Orbital sees it. Only that program or its host can refuse
it, by binding to the loopback address. Flight software that implements `FlightSoftware` needs no port.
A Unix socket or an authenticated datagram would need another handler than `ci_lab`, and refusing a remote `forwarding.address` would not change where the handler listens.
`deliver_no_datagram_of_another_sender_to_the_command_handler` is expected to fail.

**Tests.** `refuse_approval_by_sender_of_telecommand`, `release_burn_after_one_approval_if_gate_signs_hazardous_commands`, and over HTTP `test_release_packet_of_mission_gate_after_owner_and_approver`.
