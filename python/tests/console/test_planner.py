"""The planner service, outages and late burns, as the console and the metrics show them."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import BURN, Deployment, run_deployment, wait_until

from .browser import Page


@pytest.fixture
def planned_deployment(tmp_path: Path) -> Iterator[Deployment]:
    yield from run_deployment(tmp_path, speed=120, has_planner=True)


def test_show_late_burn_outage_and_dead_planner(planned_deployment: Deployment, page: Page) -> None:
    deployment = planned_deployment
    http = deployment.open_http("auditor")

    def wait_for_metric(expected: str) -> None:
        wait_until(lambda: f"\norbital_{expected}" in http.get("/metrics").text)

    page.sign_in(deployment)
    page.expect_text("#summary", "active, 1 on standby")
    wait_for_metric('planner_input_error{planner="planner-2"} 0')

    # Three votes need passes over more than 20 minutes.
    operator = deployment.create_client("operator-1")
    command_id = operator.issue_command(2, BURN, execute_at_ms=operator.get_overview()["time_ms"] + 720_000)
    deployment.create_client("operator-2").approve_command(command_id)
    wait_for_metric('commands_overdue{satellite="2"} 1')
    page.expect_text("#summary", f"not known to be on board: {command_id[:12]}")

    deployment.run_orbital("plan", "outage", 3, "--from", "+20h", "--duration", "2h", "--as", "planner")
    page.expect_text("#planner", "Declared outage of node")
    deployment.kill_nodes("planner")
    page.expect_text("#summary", "The planner service is down")
    wait_for_metric("planner_active 0")
    wait_for_metric('commands_missed{satellite="2"} 1')
    page.expect_text("#summary", f"Missed in the last day: {command_id[:12]}")
