"""Starts a small cluster and an HTTP server from the binary that ORBITAL_BINARY names."""

import os
import subprocess
import time
from pathlib import Path

import httpx
import pytest

from orbital_ledger import Client, Genesis, SecretKey

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("ORBITAL_BINARY", REPOSITORY / "target/debug/orbital")).resolve()
SATELLITES = range(1, 5)
CENTER = 1001
BURN = bytes.fromhex("1100c0000001beef")
HOUSEKEEPING = bytes.fromhex("1010c0000001beef")


def wait_until(get_result, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.1)
    return result


class Deployment:
    def __init__(self, directory):
        self.directory = directory
        self.url = None

    def run_orbital(self, *arguments, check=True):
        result = subprocess.run(
            [BINARY, *map(str, arguments)], cwd=self.directory, text=True, capture_output=True, check=False
        )
        assert not check or result.returncode == 0, result.stderr
        return result

    def start_server(self, *arguments):
        command = [BINARY, "serve", *map(str, arguments)]
        server = subprocess.Popen(command, cwd=self.directory, text=True, stdout=subprocess.PIPE)
        return server, server.stdout.readline().split()[-1]

    def read_genesis(self):
        return Genesis.read_file(self.directory / "cluster/genesis.json")

    def create_client(self, name, url=None, **options):
        key = SecretKey.read_file(self.directory / "cluster/clients" / name / "secret.key")
        return Client(url or self.url, self.read_genesis(), key, CENTER, **options)

    def open_http(self, name):
        token = self.run_orbital("token", "--as", name).stdout.strip()
        return httpx.Client(base_url=self.url, headers={"Authorization": f"Bearer {token}"}, timeout=60)


def format_plan():
    """Each satellite meets the center for 8 minutes every 40, for 10 days."""
    passes = ((600 * slot, SATELLITES[slot % len(SATELLITES)]) for slot in range(1440))
    return "".join(
        f"a contact +{start} +{start + 480} {sender} {receiver} 2000\n"
        for start, satellite in passes
        for sender, receiver in ((CENTER, satellite), (satellite, CENTER))
    )


@pytest.fixture(scope="session")
def deployment(tmp_path_factory):
    deployment = Deployment(tmp_path_factory.mktemp("deployment"))
    (deployment.directory / "plan.ionrc").write_text(format_plan())
    fleet = ("--satellite-count", len(SATELLITES), "--center-count", 1)
    deployment.run_orbital("cluster", "init", *fleet, "--plan", "plan.ionrc", "--speed", 600)
    deployment.run_orbital("cluster", "up")
    try:
        server, deployment.url = deployment.start_server("--listen", "127.0.0.1:0")
        with server:
            try:
                wait_until(lambda: httpx.get(f"{deployment.url}/health", timeout=60).is_success)
                yield deployment
            finally:
                server.terminate()
    finally:
        deployment.run_orbital("cluster", "down")


@pytest.fixture
def operator(deployment):
    with deployment.create_client("operator-1") as client:
        yield client
