"""Limits on a principal, as each interface and the validators enforce and explain them."""

import json

import pytest
from conftest import BURN, HOUSEKEEPING, wait_until

from orbital_ledger import ApiError


def get_error(deployment, *arguments):
    result = deployment.run_orbital(*arguments, "--as", "operator-2", check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


def issue_order(deployment, satellite, packet):
    return get_error(deployment, "command", "issue", "--satellite", satellite, "--packet", packet.hex())


def test_refuse_and_explain_orders_outside_limits(private_deployment):
    deployment = private_deployment
    operator, limited = (deployment.create_client(name) for name in ("operator-1", "operator-2"))
    late_time_ms = operator.get_overview()["time_ms"] + 200 * 3_600_000
    voided_id = limited.issue_command(2, HOUSEKEEPING, execute_at_ms=late_time_ms, valid_for_ms=201 * 3_600_000)
    limits = ("limit-principal", 2, "--satellites", "1,3", "--class", "routine", "--expires", "+400h")
    assert voided_id in get_error(deployment, "governance", "draft", "limits.json", *limits)
    deployment.apply_operation(*limits)

    assert "may not command satellite 2" in issue_order(deployment, 2, HOUSEKEEPING)
    assert "may sign only routine commands" in issue_order(deployment, 1, BURN)
    burn_id = operator.issue_command(1, BURN)
    assert "may sign only routine commands" in get_error(deployment, "command", "approve", burn_id)
    wait_until(lambda: limited.get_command(burn_id).actions["approve"]["reason"] == "outside-limits")
    with pytest.raises(ApiError, match="forbidden: principal 2 expires at"):
        limited.issue_command(1, HOUSEKEEPING, valid_for_ms=500 * 3_600_000)
    status = operator.get_command(voided_id)
    assert status.stage == "unauthorized" or "may not command satellite 2" in status.explanation["text"]
    routine_id = limited.issue_command(1, HOUSEKEEPING)
    wait_until(lambda: limited.get_command(routine_id).outcome == "executed")

    deployment.apply_operation("limit-principal", 2, "--expires", "+10min")
    # `submit` applies no limit itself, so this refusal is that of the validators.
    assert "refused: principal 2 has expired" in get_error(deployment, "submit", "action", "late")
    assert "has expired" in deployment.open_http("operator-2").get("/v1/registry").json()["message"]
    deployment.apply_operation("limit-principal", 2, "--unlimited", options=("--wait", "--as", "operator-2"))
    assert "principal_limits" not in json.loads(deployment.run_orbital("governance", "registry").stdout)["extensions"]
