"""HTTP, Python and the CLI give one answer to who may sign."""

import json
import socket
import subprocess

import pytest
from conftest import BINARY, BURN, CAMPAIGN_PATH, Deployment, wait_until

from orbital_ledger import ApiError, Client


def test_refuse_late_approval_on_every_route(deployment: Deployment, operator: Client) -> None:
    order = operator.preview_command(3, BURN).order
    command_id = operator._issue_order(order | {"execute_at": order["not_before"], "tolerance_ms": 0})
    with deployment.create_client("operator-2") as approver:
        status = approver.get_command(command_id)
        action = status.actions["approve"]
        assert (status.stage, action["is_allowed"], action["reason"]) == ("window-ended", False, "expired")
        signed = status.command.entry
        for path in (f"commands/{command_id}/approvals", "commands", "entries"):
            with pytest.raises(ApiError, match=f"too-late: {action['text']}"):
                approver._submit_command(path, signed["order"], signed["signatures"])
    result = deployment.run_orbital("command", "approve", command_id, "--as", "operator-2", check=False)
    assert result.returncode != 0
    assert action["text"] in result.stderr


def test_complete_cancellation_request_with_second_person(private_deployment: Deployment) -> None:
    operator, other = (private_deployment.create_client(name) for name in ("operator-1", "operator-2"))
    command_id = operator.issue_command(3, BURN)
    assert other.get_command(command_id).actions["cancel"]["effect"] == "request-cancellation"
    request_id = other.cancel_command(command_id)
    items = private_deployment.open_http("operator-1").get("/v1/commands").json()["items"]
    commands = {item["id"]: item for item in items}
    assert commands[command_id]["cancellation_request"]["id"] == request_id
    assert commands[request_id]["actions"]["approve"]["effect"] == "cancel"
    operator.approve_command(request_id)
    assert other.get_command(command_id).actions["approve"]["reason"] == "cancellation-requested"


def test_refuse_approval_of_revoked_authors_burn(private_deployment: Deployment) -> None:
    command_id = private_deployment.create_client("operator-2").issue_command(3, BURN)
    private_deployment.apply_operation("revoke-principal", 2)
    approver = private_deployment.create_client("operator-1")
    wait_until(lambda: approver.get_command(command_id).actions["approve"]["reason"] == "author-revoked")
    with pytest.raises(ApiError, match="forbidden.*revoked"):
        approver.approve_command(command_id)


def test_cancel_campaign_as_its_signer(deployment: Deployment, operator: Client) -> None:
    campaign_id = operator.issue_campaign(CAMPAIGN_PATH)
    with deployment.create_client("operator-2") as approver:
        with pytest.raises(ApiError, match="forbidden: only an operator who signed"):
            approver.cancel_campaign(campaign_id)
        assert [operator.cancel_campaign(campaign_id) for _ in range(2)] == [12, 0]
        with pytest.raises(ApiError, match="cancellation-requested"):
            approver.approve_campaign(campaign_id)


def test_release_packet_of_mission_gate_after_owner_and_approver(deployment: Deployment, operator: Client) -> None:
    (deployment.directory / "gate.toml").write_text(
        'version = 1\ncommand = [{satellite = 3, input.udp = "127.0.0.1:0"}]'
    )
    command = [BINARY, "mission-gate", "--config", "gate.toml", "--json", "--timeout", "2min"]
    with subprocess.Popen(command, cwd=deployment.directory, stdout=subprocess.PIPE) as gate:
        try:
            host, port = json.loads(gate.stdout.readline())["ports"]["command"][0]["input"]["udp"].split(":")
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.sendto(BURN, (host, int(port)))
            command_id = json.loads(gate.stdout.readline())["id"]
        finally:
            gate.terminate()
    with deployment.create_client("operator-2") as approver:
        assert approver.get_command(command_id).actions["approve"]["reason"] == "unsigned"
        with pytest.raises(ApiError, match="forbidden.*must approve it first"):
            approver.approve_command(command_id)
        assert operator.get_command(command_id).actions["approve"]["effect"] == "request-approval"
        operator.approve_command(command_id)
        assert operator.get_command(command_id).actions["approve"]["reason"] == "already-signed"
        approver.approve_command(command_id)
    wait_until(lambda: operator.get_command(command_id).stage == "executed")


def test_leave_timed_command_time_to_start(operator: Client) -> None:
    now_ms = operator.get_overview()["time_ms"]
    end_ms = now_ms + 48 * 3_600_000
    with pytest.raises(ValueError, match="leaves no time to start"):
        operator.issue_command(3, BURN, now_ms=now_ms, execute_at_ms=end_ms, valid_for_ms=end_ms - now_ms)
    assert operator.preview_command(3, BURN, now_ms=now_ms, execute_at_ms=end_ms).order["not_after"] == end_ms + 60_000


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"now_ms": 0, "valid_for_ms": 1}, "the validity window ends at"),
        ({"now_ms": 0, "execute_at_ms": 0, "tolerance_ms": 0, "valid_for_ms": 20 * 86_400_000}, "must start by"),
        ({"now_ms": 1_800_000_000_000}, "over 10 years from now"),
    ],
)
def test_refuse_order_that_has_ended_or_starts_at_unix_time(operator: Client, options, expected: str) -> None:
    with pytest.raises(ValueError, match=expected):
        operator.issue_command(3, BURN, **options)


def test_cancel_burn_that_the_operator_has_issued_for_another_owner(private_deployment: Deployment) -> None:
    deployment = private_deployment
    public_key_path = deployment.directory / "auditor.pub"
    public_key_path.write_text(deployment.run_orbital("key", "show", "cluster/clients/auditor/secret.key").stdout)
    deployment.apply_operation("set-principal", 3, public_key_path, "--name", "auditor", "--roles", "operator")
    with deployment.create_client("auditor") as issuer:
        wait_until(lambda: "operator" in deployment.open_http("auditor").get("/v1/session").json()["roles"])
        command_id = issuer._issue_order(issuer.preview_command(3, BURN).order | {"owner": 1})
        action = issuer.get_command(command_id).actions["cancel"]
        assert (action["effect"], action["format"]) == ("cancel", 3)
        issuer.cancel_command(command_id)
    with deployment.create_client("operator-2") as approver:
        assert approver.get_command(command_id).actions["approve"]["reason"] == "cancellation-requested"
