"""The Python client against a running cluster."""

import copy
import itertools
import json
import secrets
import subprocess

import pytest
from conftest import BINARY, BURN, CENTER, HOUSEKEEPING, wait_until

from orbital_ledger import ApiError, OrphanedError, ProofError, Verifier, create_operator_action, create_telemetry


def list_mutations(value):
    """Yield copies of a JSON value, each with one number, flag or string changed."""
    if isinstance(value, bool):
        yield not value
    elif isinstance(value, int):
        yield value ^ 1
    elif isinstance(value, str):
        yield ("1" if value[0] == "0" else "0") + value[1:]
    elif value is not None:
        for key in value if isinstance(value, dict) else range(len(value)):
            for child in list_mutations(value[key]):
                mutated = copy.copy(value)
                mutated[key] = child
                yield mutated


def wait_for_outcome(client, command_id):
    return wait_until(lambda: (outcome := client.get_command(command_id).outcome) != "accepted" and outcome)


def test_prove_entry_and_reject_any_changed_value(deployment, operator):
    ground_final = operator.submit_entries([create_operator_action("first"), create_telemetry(2, b"packet")])
    root_final = operator.wait_until_ruled(ground_final)
    assert (ground_final.status, root_final.status) == ("ground-final", "root-final")
    assert root_final.entry == create_telemetry(2, b"packet")
    (deployment.directory / "proof.json").write_text(json.dumps(root_final.proof))
    assert deployment.run_orbital("verify", "proof.json", "--genesis", "cluster/genesis.json").stdout.startswith(
        "root-final"
    )
    verifier = Verifier(deployment.read_genesis())
    for entry in (ground_final, root_final):
        mutations = list(list_mutations(entry.proof))
        assert len(mutations) > 25
        for mutation in mutations:
            with pytest.raises(ProofError):
                verifier.verify_proof(mutation)


def test_execute_burn_only_after_second_operator(deployment, operator):
    command_id = operator.issue_command(3, BURN)
    with pytest.raises(ApiError, match="forbidden.*approver"):
        operator.approve_command(command_id)
    status = operator.get_command(command_id)
    assert operator.wait_until_ruled(status.command).status == "root-final"
    assert (operator.get_command(command_id).stage, status.outcome) == ("awaiting-approval", None)
    deployment.create_client("operator-2").approve_command(command_id)
    assert wait_for_outcome(operator, command_id) == "executed"
    with pytest.raises(ApiError, match="too-late"):
        operator.cancel_command(command_id)


def test_end_wait_for_approval_with_window(deployment, operator):
    command_id = operator.issue_command(3, BURN, valid_for_ms=60_000)
    not_after = operator.get_command(command_id).command.entry["order"]["not_after"]
    wait_until(lambda: operator.get_overview()["time_ms"] > not_after)
    report = deployment.open_http("auditor").get(f"/v1/centers/{CENTER}/commands/{command_id}").json()
    assert (report["stage"], report["is_authorized"], report["forecast"]) == ("window-ended", False, None)


def test_cancel_scheduled_command(operator):
    command_id = operator.issue_command(
        1, HOUSEKEEPING, execute_at_ms=operator.get_overview()["time_ms"] + 40 * 3_600_000
    )
    operator.cancel_command(command_id)
    assert wait_for_outcome(operator, command_id) == "cancelled"


def test_confirm_command_that_is_held_after_restart(private_deployment):
    operator = private_deployment.create_client("operator-1")
    assert wait_for_outcome(operator, operator.issue_command(1, HOUSEKEEPING)) == "executed"
    private_deployment.kill_nodes("satellite-1$")
    (private_deployment.directory / "cluster/counters/satellite-1").write_bytes(b"")
    command_id = operator.issue_command(1, HOUSEKEEPING)
    with pytest.raises(ApiError, match="expected held"):
        operator.confirm_command(command_id)
    command = [BINARY, "satellite", "--config", "cluster/satellite-1/node.toml"]
    with subprocess.Popen(command, cwd=private_deployment.directory) as satellite:
        try:
            assert wait_for_outcome(operator, command_id) == "held"
            operator.confirm_command(command_id)
            wait_until(lambda: operator.get_command(command_id).outcome == "executed")
        finally:
            satellite.kill()


def test_load_software_image(deployment, operator):
    command_id = operator.issue_software_load(2, secrets.token_bytes(20_000))
    deployment.create_client("operator-2").approve_command(command_id)
    assert wait_for_outcome(operator, command_id) == "executed"


def test_search_across_pages_and_find_packet(operator):
    packets = [secrets.token_bytes(20) for _ in range(30)]
    last = operator.submit_entries([create_telemetry(77 + index % 2, packet) for index, packet in enumerate(packets)])
    assert [entry.position for entry in wait_until(lambda: operator.find_packet(packets[-1]))] == [last.position]
    found = operator.search_entries(
        satellite=77, client=operator.principal, from_ms=last.time_ms, order="ascending", limit=4
    )
    assert [entry.entry for entry in found] == [create_telemetry(77, packet) for packet in packets[::2]]
    assert list(operator.search_entries(satellite=77, to_ms=last.time_ms)) == []


def test_resume_subscription_after_server_restart(deployment, operator):
    server, url = deployment.start_server(
        "--listen", "127.0.0.1:0", "--profile", "cluster/clients/auditor/profile.toml"
    )
    try:
        start = operator.submit_entries([create_operator_action("start")]).position
        subscription = deployment.create_client("auditor", url).subscribe_entries(start, satellite=88)
        entries = [create_telemetry(88, bytes([index])) for index in range(6)]
        operator.submit_entries(entries[:3])
        received = list(itertools.islice(subscription, 3))
        server.kill()
        server.communicate()
        operator.submit_entries(entries[3:])
        server, _ = deployment.start_server(
            "--listen", url.removeprefix("http://"), "--profile", "cluster/clients/auditor/profile.toml"
        )
        received += itertools.islice(subscription, 3)
        assert [entry.entry for entry in received] == entries
    finally:
        server.kill()
        server.communicate()


def test_resume_subscription_from_cursor_only_on_its_branch(private_deployment):
    private_deployment.kill_nodes("satellite")
    operator = private_deployment.create_client("operator-1")
    entries = [create_telemetry(89, bytes([index])) for index in range(3)]
    operator.submit_entries(entries)
    first = next(operator.subscribe_entries(satellite=89))
    assert next(operator.subscribe_entries(first.cursor, satellite=89)).entry == entries[1]
    cursor_of_other_branch = first.cursor[:-64] + "0" * 64
    with pytest.raises(OrphanedError) as rewind:
        next(operator.subscribe_entries(cursor_of_other_branch, satellite=89))
    assert rewind.value.position == (0, 0)
    assert next(operator.subscribe_entries(rewind.value.cursor, satellite=89)).entry == entries[0]

    def follow_log(*arguments):
        result = private_deployment.run_orbital("log", "--follow", "--json", "--count", 1, *arguments)
        return json.loads(result.stdout), "may have lost a fork" in result.stderr

    line, has_warning = follow_log("--cursor", follow_log()[0]["cursor"])
    assert (line["index"], has_warning) == (1, False)
    line, has_warning = follow_log("--cursor", cursor_of_other_branch)
    assert (line["index"], has_warning) == (0, True)


def test_verify_old_and_new_proofs_across_committee_change(deployment, operator):
    before = operator.wait_until_ruled(operator.submit_entries([create_operator_action("before")]))
    deployment.run_orbital("key", "generate", "satellite-5.key")
    deployment.run_orbital("governance", "draft", "launch.json", "set-satellite", 5, "satellite-5.key.pub")
    for number in (1, 2):
        assert "signer_count" in deployment.run_orbital("governance", "submit", "launch.json", check=False).stderr
        key = f"cluster/governance/governor-{number}.key"
        deployment.run_orbital("governance", "sign", "launch.json", "--key", key, "--genesis", "cluster/genesis.json")
    deployment.run_orbital("governance", "submit", "launch.json", "--wait")
    after = operator.wait_until_ruled(operator.submit_entries([create_operator_action("after")]))
    assert (before.head[0], after.head[0]) == (0, 1)
    for entry in (before, after):
        assert Verifier(deployment.read_genesis()).verify_proof(entry.proof).status == "root-final"
    (governance,) = operator.search_entries(kind="governance")
    assert governance.entry["operation"]["actions"][0]["id"] == 5


def test_forecast_finality_and_warn_of_short_window(operator):
    status = operator.get_command(operator.issue_command(1, BURN))
    times_ms = [status.forecast[step]["expected_ms"] for step in ("root_final", "uplinked")]
    assert status.command.time_ms < times_ms[0] <= times_ms[1] and status.forecast["warning"] is None
    hurried = operator.get_command(operator.issue_command(1, BURN, valid_for_ms=600_000))
    assert hurried.forecast["warning"] == "expected-to-miss-window"


def test_report_outcome_under_replaced_key_as_unproven(private_deployment):
    operator = private_deployment.create_client("operator-1")
    command_id = operator.issue_command(3, HOUSEKEEPING)
    assert wait_for_outcome(operator, command_id) == "executed"
    private_deployment.run_orbital("key", "generate", "next.key")
    private_deployment.apply_operation("set-satellite", 3, "next.key.pub", "--allow-unproven-key")
    operator.wait_until_ruled(operator.submit_entries([create_operator_action("after the replacement")]))
    status = operator.get_command(command_id)
    assert (status.outcome, status.replaced_key_outcome, status.stage) == (None, "executed", "executed")
