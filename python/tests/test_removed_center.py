"""Reads that concern a center that was retired and then removed."""

import pytest
from conftest import CENTER, HOUSEKEEPING, format_plan, run_deployment, wait_until

from orbital_ledger.reader import LogReader

REMOVED_CENTER = 1003


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """Satellite 1 meets only the center that is removed."""
    plan = (
        format_plan()
        .replace(f" {CENTER} 1 ", f" {REMOVED_CENTER} 1 ")
        .replace(f" 1 {CENTER} ", f" 1 {REMOVED_CENTER} ")
    )
    yield from run_deployment(tmp_path_factory.mktemp("deployment"), center_count=3, plan=plan)


def is_log_closed(deployment):
    page = deployment.open_http("auditor").get(f"/v1/centers/{REMOVED_CENTER}/batches?limit=1").json()
    epoch, index = (page.get("next_cursor") or "0:0").split(":")
    text = deployment.run_orbital("get", index, "--epoch", epoch, "--center", REMOVED_CENTER, check=False).stdout
    return text.startswith("root-final") and '"kind":"closing"' in text


@pytest.fixture(scope="module")
def executed_command(deployment):
    operator = deployment.create_client("operator-1", center=REMOVED_CENTER)
    command_id = operator.issue_command(1, HOUSEKEEPING)
    wait_until(lambda: operator.get_command(command_id).outcome == "executed")
    status = operator.get_command(command_id)
    deployment.apply_operation("retire-center", REMOVED_CENTER)
    # The manual removes a center only once its log is closed.
    wait_until(lambda: is_log_closed(deployment))
    wait_until(lambda: deployment.run_orbital("cluster", "remove", REMOVED_CENTER, check=False).returncode == 0)
    deployment.stop_main_server()
    deployment.start_main_server()
    http = deployment.open_http("auditor")
    wait_until(lambda: http.get(f"/v1/centers/{REMOVED_CENTER}/batches").json().get("is_current"))
    wait_until(lambda: http.get("/v1/overview").json().get("retired_centers"))
    return status


def test_verify_outcome_that_only_removed_center_has_logged(deployment, executed_command, monkeypatch):
    search_entries = LogReader.search_entries

    # A second center logs the outcome later, and the test cannot retire that one too.
    def search_only_removed_center(reader, parameters):
        return search_entries(reader, parameters) if reader.center == REMOVED_CENTER else []

    monkeypatch.setattr(LogReader, "search_entries", search_only_removed_center)
    assert deployment.create_client("auditor").get_command(executed_command.id).outcome == "executed"


def test_report_signatures_of_removed_center_as_unavailable(deployment, executed_command):
    http = deployment.open_http("auditor")
    deployment.create_client("auditor", center=REMOVED_CENTER).get_entry(executed_command.command.position)
    for path in ("checkpoint", f"entries/{executed_command.command.position}/signature"):
        assert http.get(f"/v1/centers/{REMOVED_CENTER}/{path}").json()["code"] == "unavailable"
