"""Expediting a waiting command: its gain in the console, and its execution over the extra passes."""

import functools
import json

import pytest
from conftest import BURN, format_plan, run_deployment, wait_until

HOUR_MS = 3_600_000


@pytest.fixture
def sparse_deployment(tmp_path):
    """No pass is booked before hour 100, and `plan.ionrc` offers one every 10 minutes."""
    for deployment in run_deployment(tmp_path, speed=120):
        (tmp_path / "cluster/actual.ionrc").write_text("\n".join(format_plan().splitlines()[1200:]))
        deployment.run_orbital("plan", "update", "cluster/actual.ionrc", "--from", "now", "--as", "planner")
        # The pass in progress stays in the plan, and could collect a vote for the burn.
        get_status = functools.partial(deployment.run_orbital, "plan", "status", check=False)
        wait_until(lambda get_status=get_status: get_status().stdout.startswith("840 passes remain"))
        yield deployment


def test_show_gain_and_execute_over_extra_passes(sparse_deployment, page):
    deployment = sparse_deployment
    command_id = deployment.create_client("operator-1").issue_command(2, BURN)
    deployment.create_client("operator-2").approve_command(command_id)
    path = f"/v1/commands/{command_id}/expediting"
    http = deployment.open_http("auditor")
    page.sign_in(deployment)
    page.open_command(command_id)
    page.expect_text("#expediting", "extra passes would get the command on board")
    gain = http.get(path).json()
    assert gain["expedited_on_board_at_ms"] < 24 * HOUR_MS and gain["pass_count"] >= 3

    expedite = ("plan", "expedite", "--command", command_id, "--opportunities", "plan.ionrc", "--json")
    report = json.loads(
        deployment.run_orbital(*expedite, "--bookings=extra.csv", "--output=cluster/actual.ionrc").stdout
    )
    deployment.run_orbital("plan", "update", "--add", "extra.csv", "--as", "planner")
    wait_until(lambda: http.get(path).json().get("planned_on_board_at_ms"))
    outcomes = wait_until(lambda: http.get(f"/v1/commands/{command_id}").json()["outcomes"])
    assert outcomes[0]["kind"] in ("accepted", "executed")
    assert outcomes[0]["time"] <= report["bookings"][-1]["end_ms"]
    assert http.get(path).json()["code"] == "too-late"
    assert "no pass can expedite it" in deployment.run_orbital(*expedite, check=False).stderr

    deployment.stop_main_server()
    deployment.server, deployment.url = deployment.start_server("--listen", "127.0.0.1:0")
    assert "--opportunities" in deployment.open_http("auditor").get(path).json()["message"]
