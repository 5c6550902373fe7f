"""A center in maintenance, and the failover of the command line."""

import json
import re
import signal
from datetime import UTC, datetime, timedelta

import pytest
from conftest import Deployment, wait_until

from orbital_ledger import ApiError


def submit_action(deployment: Deployment, *options: str) -> tuple[int, str]:
    """Return the center that has logged the entry, and the warnings."""
    result = deployment.run_orbital("submit", "action", "probe", "--json", *options)
    return json.loads(result.stdout)["log"]["center"], result.stderr


def is_in_maintenance(deployment: Deployment, center: int) -> bool:
    metrics = deployment.open_http("auditor").get("/metrics").text
    return bool(re.search(rf'orbital_center_maintenance{{center="{center}"}} 1', metrics))


def test_avoid_a_center_that_is_in_maintenance_or_down(two_center_deployment: Deployment) -> None:
    deployment = two_center_deployment
    planner = deployment.create_client("planner")
    declaration = ("--maintenance", "--duration", "300d", "--as", "planner")
    assert "only a center" in deployment.run_orbital("plan", "outage", 1, *declaration, check=False).stderr
    assert submit_action(deployment, "--timeout", "60s") == (1001, "")

    deployment.run_orbital("plan", "outage", 1001, *declaration, "--timeout", "60s")
    wait_until(lambda: is_in_maintenance(deployment, 1001))
    assert not is_in_maintenance(deployment, 1002)
    assert "maintenance of" in deployment.run_orbital("plan", "status").stdout
    overview = planner.get_overview()
    assert overview["maintenance"] == overview["outages"]
    wait_until(lambda: "center 1001 is in maintenance; using center 1002" in submit_action(deployment)[1])
    assert submit_action(deployment, "--center", "1001")[0] == 1001

    start = datetime.now(UTC)
    end = start + timedelta(days=330)
    planner.withdraw_maintenance(1001, start, end)
    wait_until(lambda: planner.get_overview()["maintenance"] == [])
    with pytest.raises(ApiError, match="only a center"):
        planner.declare_maintenance(1, start, end)

    # A center in maintenance is still better than none.
    planner.declare_maintenance(1002, start, end)
    wait_until(lambda: is_in_maintenance(deployment, 1002))
    deployment.kill_nodes("validator-1001", signal.SIGSTOP)
    try:
        center, warnings = submit_action(deployment)
        assert center == 1002
        assert "center 1001 takes no entries" in warnings
        arguments = ("command", "issue", "--satellite", 1, "--apid", "0x100", "--data", "01", "--timeout", "4s")
        wait_until(lambda: deployment.run_orbital(*arguments, check=False).returncode == 0)
    finally:
        deployment.kill_nodes("validator-1001", signal.SIGCONT)
