"""An approver leaves, and the burns that others have countersigned run all the same."""

import shutil

import pytest
from conftest import BURN, wait_until

from orbital_ledger import ApiError

from .test_signing import sign_draft, start_review

HOUR_MS = 3_600_000


def test_keep_burns_that_each_interface_has_countersigned(private_deployment, page):
    deployment, operator = private_deployment, private_deployment.create_client("operator-1")
    shutil.copytree(deployment.directory / "cluster/clients/auditor", deployment.directory / "cluster/clients/deputy")
    (deployment.directory / "cluster/clients/deputy/secret.key").unlink()
    deployment.run_orbital("key", "generate", "cluster/clients/deputy/secret.key")
    public_key = "cluster/clients/deputy/secret.key.pub"
    deployment.apply_operation("set-principal", 20, public_key, "--name", "deputy", "--roles", "approver")
    deputy, approver = deployment.create_client("deputy", principal=20), deployment.create_client("operator-2")
    times = {"execute_at_ms": operator.get_overview()["time_ms"] + 200 * HOUR_MS, "valid_for_ms": 201 * HOUR_MS}
    ids = cli_id, python_id, console_id, voided_id = [
        operator.issue_command(number, BURN, **times) for number in (1, 2, 3, 4)
    ]
    with pytest.raises(ApiError, match="approve it instead"):
        deputy.countersign_command(python_id)
    for command_id in ids:
        approver.approve_command(command_id)
    wait_until(lambda: all(operator.get_command(command_id).stage == "accepted" for command_id in ids))

    deputy.countersign_command(python_id)
    assert deputy.get_command(python_id).actions["countersign"]["reason"] == "already-signed"
    start_review(page, deployment, "deputy", console_id, "Countersign")
    assert sign_draft(page, deployment, "deputy") == console_id
    deployment.run_orbital("command", "countersign", cli_id, python_id, console_id, "--wait", "--as", "deputy")

    listing = deployment.run_orbital("governance", "draft", "leave.json", "revoke-principal", 2, check=False).stderr
    assert [command_id in listing for command_id in ids] == [False, False, False, True]
    deployment.apply_operation("revoke-principal", 2)
    wait_until(lambda: operator.get_command(voided_id).stage == "unauthorized")
    statuses = [operator.get_command(command_id) for command_id in ids[:3]]
    assert [(status.stage, status.explanation["obstacles"]) for status in statuses] == [("accepted", [])] * 3
