"""Subscriptions and searches at a closed epoch whose root-final entries no center holds."""

import json
import shutil

import pytest
from conftest import CENTER, wait_until

from orbital_ledger import ApiError, create_operator_action, create_telemetry


def close_first_epoch(deployment):
    """Return its root-final closing entry."""
    operator = deployment.create_client("operator-1")
    operator.submit_entries([create_operator_action("lost")])
    deployment.replace_validators()
    closing = next(entry for entry in operator.subscribe_entries() if entry.entry["kind"] == "closing")
    operator.wait_until_ruled(closing)
    operator.submit_entries([create_operator_action("kept")])
    return closing


def delete_first_epoch(deployment):
    deployment.run_orbital("cluster", "down")
    epoch_directories = list(deployment.directory.glob(f"cluster/validator-{CENTER}-*/data/epoch-0"))
    assert len(epoch_directories) == 7
    for directory in epoch_directories:
        shutil.rmtree(directory)
    deployment.run_orbital("cluster", "up")
    wait_until(lambda: deployment.run_orbital("submit", "action", "restarted", check=False).returncode == 0)


def test_search_past_epoch_that_is_lost_after_it_was_indexed(private_deployment):
    size = close_first_epoch(private_deployment).position.entry_index + 1
    # A new server indexes the epoch as root-final at once.
    private_deployment.stop_main_server()
    private_deployment.start_main_server()
    http = private_deployment.open_http("auditor")
    path = f"/v1/centers/{CENTER}/entries?kind=operator-action"
    wait_until(lambda: http.get(path).json().get("is_complete"))
    delete_first_epoch(private_deployment)
    page = wait_until(lambda: (response := http.get(path)).is_success and response.json())
    assert (bool(page["items"]), page["is_current"], page["is_complete"]) == (True, False, False)
    gauge = f'orbital_center_unavailable_entries{{center="{CENTER}"}} {size}.0\n'
    wait_until(lambda: gauge in http.get("/metrics").text)


def test_resume_subscription_after_lost_epoch(private_deployment):
    deployment = private_deployment
    closing = close_first_epoch(deployment)
    deployment.stop_main_server()
    delete_first_epoch(deployment)
    deployment.start_main_server()

    auditor = deployment.create_client("auditor")
    with pytest.raises(ApiError) as failure:
        next(auditor.subscribe_entries())
    error = failure.value
    assert (error.code, error.position, error.end_index) == ("unavailable", (0, 0), closing.position.entry_index + 1)
    assert next(auditor.subscribe_entries(error.next_cursor)).position == (1, 0)

    result = deployment.run_orbital("log", "--follow", "--epoch", 0, check=False)
    assert result.returncode == 1
    assert f"entries 0..{error.end_index} " in result.stderr
    assert f"--cursor {error.next_cursor}" in result.stderr
    result = deployment.run_orbital("log", "--follow", "--json", "--count", 1, "--cursor", error.next_cursor)
    line = json.loads(result.stdout)
    assert (line["log"]["epoch"], line["index"]) == (1, 0)


def test_report_no_packet_as_absent_that_a_lost_epoch_may_have_acknowledged(two_center_deployment):
    deployment = two_center_deployment
    other_center = CENTER + 1
    client = deployment.create_client("operator-1", center=other_center)
    kept = client.wait_until_ruled(client.submit_entries([create_telemetry(1, b"kept")]))
    assert client.find_packet(b"lost") == []
    deployment.run_orbital("cluster", "down")
    data_directories = list(deployment.directory.glob(f"cluster/validator-{other_center}-*/data"))
    for path in data_directories:
        shutil.copytree(path, path.with_name("old-data"))
    deployment.run_orbital("cluster", "up", "--only", f"validator-{other_center}")
    client.submit_entries([create_telemetry(1, b"lost")])
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    shutil.rmtree(deployment.directory / "cluster/clients/relay/data")
    for path in data_directories:
        shutil.rmtree(path)
        path.with_name("old-data").rename(path)
    deployment.run_orbital("cluster", "up", "--only", f"emulator,satellite,gateway-{CENTER},validator-{CENTER}")
    deployment.apply_operation("close-epoch", other_center, 0)
    deployment.run_orbital("cluster", "down")
    deployment.run_orbital("cluster", "up")
    deployment.start_main_server()
    http = deployment.open_http("auditor")

    def is_current_and_incomplete():
        page = http.get(f"/v1/centers/{other_center}/entries?kind=telemetry").json()
        return page.get("is_current") and not page["is_complete"]

    wait_until(is_current_and_incomplete)
    client = deployment.create_client("operator-1", center=other_center)
    assert [entry.position for entry in client.find_packet(b"kept")] == [kept.position]
    with pytest.raises(ApiError, match="unavailable.*may have lost"):
        client.find_packet(b"lost")
