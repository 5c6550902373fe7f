"""The durable submitter logs every stored entry through a crash of its process and the loss of its center."""

import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest
from conftest import CENTER, run_deployment

from orbital_ledger import DurableSubmitter, OutboxError, create_operator_action, create_telemetry

OTHER_CENTER = CENTER + 1
TIMEOUT_S = 240
STORE_AND_CRASH = """
import os, signal, sys
from orbital_ledger import DurableSubmitter, create_telemetry

submitter = DurableSubmitter(sys.argv[1], sys.argv[2])
for index in range(100):
    submitter.store_entries([create_telemetry(1, bytes([index]))])
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def profile_path(deployment):
    return deployment.directory / "cluster/clients/submitter-1/profile.toml"


def list_own_digests(deployment):
    client = deployment.create_client("submitter-1")
    own_entries = (entry for entry in client.read_entries() if entry.client == client.principal)
    return [(entry.entry, entry.status) for entry in own_entries if entry.entry["kind"] == "telemetry"]


def test_log_each_stored_entry_once_after_crash(deployment, profile_path, tmp_path):
    process = subprocess.run([sys.executable, "-c", STORE_AND_CRASH, profile_path, tmp_path], check=False)
    assert process.returncode == -signal.SIGKILL
    with DurableSubmitter(profile_path, tmp_path) as submitter:
        submitter.wait_until_released(TIMEOUT_S)
    expected = [(create_telemetry(1, bytes([index])), "root-final") for index in range(100)]
    assert list_own_digests(deployment) == expected


def test_refuse_bad_input_and_store_none_of_it(profile_path, tmp_path):
    for options in [{"center": 1999}, {"failover_timeout_s": 0}, {"failover_timeout_s": float("nan")}]:
        with pytest.raises(ValueError, match=next(iter(options))):
            DurableSubmitter(profile_path, tmp_path, **options)
    with DurableSubmitter(profile_path, tmp_path) as submitter:
        with pytest.raises(OutboxError, match="locked"):
            DurableSubmitter(profile_path, tmp_path)
        cases = {"control entry": {"kind": "closing"}, "limit": create_operator_action("x" * 70_000), "invalid": {}}
        for message, entry in cases.items():
            with pytest.raises(ValueError, match=message):
                submitter.store_entries([create_telemetry(2, b""), entry])
        assert submitter.get_status() == (0, 0, 0)
        assert submitter.receive_event(timeout_s=0) is None
    DurableSubmitter(profile_path, tmp_path).close_submitter()


def test_end_wait_when_signal_handler_closes_submitter(profile_path, tmp_path):
    submitter = DurableSubmitter(profile_path, tmp_path)
    previous_handler = signal.signal(signal.SIGALRM, lambda *_: submitter.close_submitter())
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        with pytest.raises(ValueError, match="closed"):
            submitter.receive_event(TIMEOUT_S)
    finally:
        signal.signal(signal.SIGALRM, previous_handler)


def test_log_acknowledged_entries_again_after_their_center_is_destroyed(tmp_path):
    entries = [create_telemetry(3, bytes([index])) for index in range(100)]
    with contextmanager(run_deployment)(tmp_path, center_count=2) as deployment:
        # Without a gateway, no anchor can leave the center.
        deployment.kill_nodes("gateway")
        profile_path = tmp_path / "cluster/clients/submitter-1/profile.toml"
        with DurableSubmitter(profile_path, tmp_path / "outbox", center=OTHER_CENTER) as submitter:
            submitter.store_entries(entries)
            submitter.wait_until_acknowledged(TIMEOUT_S)
            with pytest.raises(TimeoutError):
                submitter.wait_until_released(0.1)
            deployment.run_orbital("cluster", "down")
            deployment.run_orbital("cluster", "up", "--only", f"emulator,satellite,gateway-{CENTER},validator-{CENTER}")
            deployment.apply_operation("close-epoch", OTHER_CENTER, 0)
            submitter.wait_until_released(TIMEOUT_S)
            events = list(iter(lambda: submitter.receive_event(timeout_s=0), None))
        assert {"event": "entries-requeued", "log": {"center": OTHER_CENTER, "epoch": 0}, "entry_count": 100} in events
        assert list_own_digests(deployment) == [(entry, "root-final") for entry in entries]
