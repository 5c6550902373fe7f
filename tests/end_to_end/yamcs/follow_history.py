"""Operate a real Yamcs with authentication through a gate that uses its command history, and kill each of them."""

import argparse
import json
import socket
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from operate import HOST, PORT_NAMES, start_yamcs, wait_until, write_configuration
from yamcs.client import BasicAuthCredentials, CommandHistory, IssuedCommand, YamcsClient

SECURITY_FILES = {
    "security.yaml": "enabled: true\nauthModules: [{class: org.yamcs.security.YamlAuthModule}]",
    "users.yaml": "ada: {password: secret, superuser: true}\ngate: {password: 'se:cret', roles: [Gate]}",
    "roles.yaml": "Gate: {CommandHistory: ['.*'], System: [ModifyCommandHistory]}",
}
GATE_CONFIG = """version = 1
yamcs = {{ url = "http://127.0.0.1:{http_port}", instance = "orbital", credentials = "credentials" }}
command = [
  {{ satellite = 1, input.udp = "127.0.0.1:{udp_command_port}", yamcs_commands = ["/satellite/burn"] }},
  {{ satellite = 2, input.tcp_server = "127.0.0.1:{tcp_command_port}", yamcs_commands = ["/satellite/ping"] }},
]
"""


class Mission:
    def __init__(self, directory: Path, binary: str, profiles: list[str], ports: dict[str, int]) -> None:
        self.directory, self.binary, self.profiles, self.ports = directory, binary, profiles, ports
        write_configuration(directory, ports)
        for name, text in SECURITY_FILES.items():
            (directory / "etc" / name).write_text(text)
        (directory / "gate.toml").write_text(GATE_CONFIG.format(**ports))
        (directory / "credentials").write_bytes(b"\xef\xbb\xbfgate:se:cret\r\n")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.client = YamcsClient(f"{HOST}:{ports['http_port']}", credentials=BasicAuthCredentials("ada", "secret"))
        self.processor = self.client.get_processor("orbital", "realtime")

    def start_gate(self) -> None:
        start_count = self.read_events().count('"listening"')
        command = [self.binary, "mission-gate", "--config", "gate.toml", "--json", "--profile", self.profiles[0]]
        with (self.directory / "events").open("a") as output:
            self.processes["gate"] = subprocess.Popen(
                [*command, "--timeout", "2min"], cwd=self.directory, stdout=output
            )
        wait_until("start of the gate", lambda: self.read_events().count('"listening"') > start_count)

    def start_yamcs(self) -> None:
        self.processes["yamcs"] = start_yamcs(self.directory)
        wait_until(
            "command links", lambda: [link.status for link in self.client.list_links("orbital")].count("OK") == 2
        )

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_events(self) -> str:
        path = self.directory / "events"
        return path.read_text() if path.exists() else ""

    def run_orbital(self, arguments: str, profile_index: int = 0) -> Any:
        options = ["--json", "--timeout", "2min", "--profile", self.profiles[profile_index]]
        return json.loads(subprocess.check_output([self.binary, *arguments.split(), *options]))

    def read_entry(self, command: IssuedCommand) -> CommandHistory:
        entries = self.client.get_archive("orbital").list_command_history()
        return next(entry for entry in entries if entry.id == command.id)

    def wait_for_attribute(self, command: IssuedCommand, name: str, *values: str) -> CommandHistory:
        wait_until(f"{name} in {values}", lambda: self.read_entry(command).attributes.get(name) in values)
        return self.read_entry(command)

    def wait_for_completion(self, command: IssuedCommand) -> CommandHistory:
        return self.wait_for_attribute(command, "CommandComplete_Status", "OK", "NOK")


def list_steps(entry: CommandHistory) -> dict[str, str]:
    return {name: step.status for name, step in entry.acknowledgments.items() if name.startswith("Orbital_")}


def check_mission(mission: Mission) -> None:
    issue_command = mission.processor.issue_command
    mission.start_gate()
    mission.start_yamcs()

    comment = 'Check "Ω"\nexecute_at=+20min'
    # Yamcs holds two commands in its queue, and rejects one. Its own failure gives the completion time a column type.
    queue = mission.client.ctx.api_root + "/processors/orbital/realtime/queues/default"
    session = mission.client.ctx.session
    session.post(f"{queue}:block").raise_for_status()
    rejected, ping = (issue_command("/satellite/ping", comment=comment) for _ in range(2))
    session.post(f"{queue}/commands/{rejected.id}:reject").raise_for_status()
    session.post(f"{queue}:enable").raise_for_status()
    misspelled = issue_command("/satellite/ping", comment="execute at noon")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.sendto(bytes.fromhex("1010c000000001"), (HOST, mission.ports["udp_command_port"]))
    entry = mission.wait_for_completion(ping)
    assert entry.is_success(), entry.attributes
    assert list_steps(entry) == dict.fromkeys(["Orbital_Logged", "Orbital_Uplinked", "Orbital_Accepted"], "OK")
    order = mission.run_orbital(f"command status {entry.attributes['Orbital_Command']}")["command"]["order"]
    assert (order["reason"], order["execute_at"] - order["not_before"]) == (f"Yamcs user ada: {comment}", 1_200_000)
    assert "execute_at=TIME" in mission.wait_for_completion(misspelled).error
    wait_until("rejected packet", lambda: "has no such command" in mission.read_events())

    # The gate is killed with one burn in flight, and misses the datagram of the next.
    cancelled = issue_command("/satellite/burn", args={"duration_s": 1})
    mission.kill_process("gate")
    burn = issue_command("/satellite/burn", args={"duration_s": 2}, comment="Drag")
    mission.wait_for_attribute(burn, "Acknowledge_Sent_Status", "OK")
    mission.start_gate()
    entry = mission.wait_for_attribute(burn, "Orbital_Accepted_Status", "PENDING")
    assert (entry.attributes["Orbital_Stage"], list_steps(entry)["Orbital_Approved"]) == (
        "awaiting-approval",
        "PENDING",
    )

    # The cancellation blocks the second burn, which the gate issues again under the same entry.
    blocked_id = entry.attributes["Orbital_Command"]
    mission.run_orbital(f"command cancel {mission.read_entry(cancelled).attributes['Orbital_Command']}")
    assert mission.wait_for_completion(cancelled).is_failure()
    wait_until("second order", lambda: mission.read_entry(burn).attributes["Orbital_Command"] != blocked_id)
    burn_id = mission.read_entry(burn).attributes["Orbital_Command"]

    # The burn runs while Yamcs is down, and both restart before its result is written.
    mission.kill_process("yamcs")
    mission.run_orbital(f"command approve {burn_id}")
    assert mission.run_orbital(f"command approve {burn_id} --wait", 1)["command"]["order"]["reason"].endswith("Drag")
    mission.kill_process("gate")
    mission.start_gate()
    mission.start_yamcs()
    entry = mission.wait_for_completion(burn)
    assert entry.is_success() and list(list_steps(entry).values()) == ["OK"] * 5, entry.attributes

    # Yamcs's packet counter has started again, so this packet equals the first one.
    repeated = issue_command("/satellite/ping")
    assert mission.wait_for_completion(repeated).is_success()
    assert mission.read_entry(repeated).binary == mission.read_entry(ping).binary
    assert list_steps(mission.read_entry(rejected)) == {}
    reports = mission.run_orbital("command history")
    packets = [report for report in reports if report["command"]["order"]["action"]["kind"] == "packet"]
    assert (len(packets), [report["stage"] for report in packets].count("executed")) == (5, 3), reports


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("profiles", nargs=2, help="of the gate's operator and of an approver")
    parser.add_argument("ports", nargs=len(PORT_NAMES), type=int)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        port_numbers = dict(zip(PORT_NAMES, arguments.ports, strict=True))
        tested_mission = Mission(Path(path), arguments.binary, arguments.profiles, port_numbers)
        try:
            check_mission(tested_mission)
        finally:
            print(tested_mission.read_events())
            for process_name in list(tested_mission.processes):
                tested_mission.kill_process(process_name)
