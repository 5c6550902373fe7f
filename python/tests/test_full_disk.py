"""A mission gate that starts on a full disk."""

import hashlib
import json
import os
import socket
import subprocess
from contextlib import contextmanager

from conftest import BINARY, HOUSEKEEPING, wait_until

# While TRIGGER_PATH exists, no positioned write extends a file.
FULL_DISK_SOURCE = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int descriptor, const void *bytes, size_t size, off_t offset) {
    struct stat status;
    if (access(TRIGGER_PATH, F_OK) == 0 && fstat(descriptor, &status) == 0 && offset + size > status.st_size) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
"""


@contextmanager
def run_gate(deployment, library_path):
    """Yield the address of the telemetry port, and kill the gate afterwards."""
    command = [BINARY, "mission-gate", "--config", "gate.toml", "--json", "--timeout", "2min"]
    environment = os.environ | {"LD_PRELOAD": str(library_path)}
    with subprocess.Popen(command, cwd=deployment.directory, env=environment, stdout=subprocess.PIPE) as gate:
        try:
            first_line = gate.stdout.readline()
            assert first_line, "the gate did not start"
            host, port = json.loads(first_line)["ports"]["telemetry"][0]["input"]["udp"].split(":")
            yield host, int(port)
        finally:
            gate.kill()


def list_digests(deployment):
    lines = deployment.run_orbital("log", "--from", 0, "--json", check=False).stdout.splitlines()
    entries = (json.loads(line)["leaf"]["entry"] for line in lines)
    return [entry["digest"] for entry in entries if entry["kind"] == "telemetry"]


def test_restart_mission_gate_on_full_disk_and_log_each_digest_once(deployment, tmp_path):
    trigger_path, library_path = tmp_path / "disk-is-full", tmp_path / "full.so"
    options = ("-shared", "-fPIC", "-xc", f'-DTRIGGER_PATH="{trigger_path}"', "-o", library_path)
    subprocess.run(["cc", *options, "-"], input=FULL_DISK_SOURCE, text=True, check=True)
    packets = []
    with socket.socket(type=socket.SOCK_DGRAM) as consumer:
        consumer.bind(("127.0.0.1", 0))
        consumer.settimeout(120)
        ports = f'input.udp = "127.0.0.1:0", output.udp = "127.0.0.1:{consumer.getsockname()[1]}"'
        (deployment.directory / "gate.toml").write_text(f"version = 1\ntelemetry = [{{satellite = 3, {ports}}}]")

        def exchange_packet(address):
            packets.append(HOUSEKEEPING[:-1] + bytes([len(packets)]))
            consumer.sendto(packets[-1], address)
            assert consumer.recv(64) == packets[-1]
            digest = hashlib.sha256(packets[-1]).digest()
            paths = list(deployment.directory.glob("cluster/clients/*/data/mission-gate/*/outbox/wal-*"))
            wait_until(lambda: any(digest in path.read_bytes() for path in paths))

        deployment.run_orbital("cluster", "down")
        for _ in range(3):
            with run_gate(deployment, library_path) as address:
                exchange_packet(address)
            trigger_path.touch()
        deployment.run_orbital("cluster", "up")
        for _ in range(2):
            with run_gate(deployment, library_path) as address:
                exchange_packet(address)
                wait_until(lambda: len(list_digests(deployment)) >= len(packets))
            trigger_path.unlink(missing_ok=True)
    assert list_digests(deployment) == [hashlib.sha256(packet).hexdigest() for packet in packets]
