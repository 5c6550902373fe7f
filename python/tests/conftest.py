"""Starts a small cluster and an HTTP server from the binary that ORBITAL_BINARY names."""

import json
import os
import re
import secrets
import signal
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
CAMPAIGN_PATH = REPOSITORY / "docs/example-campaign.toml"


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """One worker runs the tests of one file and browser, so that they share a cluster."""
    for item in items:
        browser = "firefox" if "firefox" in item.name else "chromium"
        item.add_marker(pytest.mark.xdist_group(f"{item.module.__name__}-{browser}"))


def wait_until(get_result, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.1)
    return result


class Deployment:
    def __init__(self, directory):
        self.directory = directory
        self.server = self.url = None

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

    def start_main_server(self, *arguments):
        self.server, self.url = self.start_server(
            "--listen", "127.0.0.1:0", "--opportunities", "plan.ionrc", *arguments
        )

    def stop_main_server(self):
        if self.server:
            self.server.kill()
            self.server.communicate()
            self.server = None

    def list_process_ids(self, name_pattern):
        status = json.loads(self.run_orbital("cluster", "status", "--json", check=False).stdout)
        return [node["pid"] for node in status["nodes"] if node.get("pid") and re.match(name_pattern, node["name"])]

    def kill_nodes(self, name_pattern, signal_number=signal.SIGKILL):
        process_ids = self.list_process_ids(name_pattern)
        assert process_ids
        for process_id in process_ids:
            os.kill(process_id, signal_number)

    def apply_operation(self, *action, options=("--wait",)):
        path = f"operation-{secrets.token_hex(4)}.json"
        self.run_orbital("governance", "draft", path, "--void-commands", *action)
        for number in (1, 2):
            key = f"cluster/governance/governor-{number}.key"
            self.run_orbital(
                "governance", "sign", path, "--void-commands", "--key", key, "--genesis", "cluster/genesis.json"
            )
        self.run_orbital("governance", "submit", path, "--void-commands", *options)

    def replace_validators(self, center=CENTER):
        """Start a new epoch with the same keys."""
        paths = [self.directory / f"validator-{center}-{number}.pub" for number in range(1, 8)]
        for path in paths:
            path.write_text(self.run_orbital("key", "show", f"cluster/{path.stem}/secret.key").stdout)
        self.apply_operation("replace-validators", center, *paths)

    def read_genesis(self):
        return Genesis.read_file(self.directory / "cluster/genesis.json")

    def create_client(self, name, url=None, center=CENTER, **options):
        key = SecretKey.read_file(self.directory / "cluster/clients" / name / "secret.key")
        return Client(url or self.url, self.read_genesis(), key, center, **options)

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


def run_deployment(directory, center_count=1, speed=600, has_planner=False, plan=None, has_wan=True, fleet_format=5):
    deployment = Deployment(directory)
    (deployment.directory / "plan.ionrc").write_text(plan or format_plan())
    fleet = ("--satellite-count", len(SATELLITES), "--center-count", center_count, "--finality", "witness")
    fleet += () if has_wan else ("--no-wan",)
    fleet += ("--format", fleet_format)
    dictionary = ("--dictionary", REPOSITORY / "docs/example-dictionary.xml")
    planner = ("--opportunities", "plan.ionrc") if has_planner else ()
    deployment.run_orbital("cluster", "init", *fleet, *dictionary, *planner, "--plan", "plan.ionrc", "--speed", speed)
    deployment.run_orbital("cluster", "up")
    try:
        deployment.start_main_server()
        wait_until(lambda: httpx.get(f"{deployment.url}/health", timeout=60).is_success)
        yield deployment
    finally:
        deployment.stop_main_server()
        deployment.run_orbital("cluster", "down")


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    yield from run_deployment(tmp_path_factory.mktemp("deployment"))


@pytest.fixture
def private_deployment(tmp_path):
    """For a test that changes the epoch or stops nodes."""
    yield from run_deployment(tmp_path)


@pytest.fixture
def two_center_deployment(tmp_path):
    yield from run_deployment(tmp_path, center_count=2)


@pytest.fixture
def operator(deployment):
    with deployment.create_client("operator-1") as client:
        yield client
