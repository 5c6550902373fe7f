"""Commands by name, campaigns and UTC, through Python and plain HTTP."""

import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import httpx
import pytest
from conftest import BURN, CAMPAIGN_PATH, CENTER, run_deployment, wait_until

from orbital_ledger import ApiError, ProofError, SecretKey, create_operator_action

ARGUMENTS = {"delta_v": 0.25, "direction": "PROGRADE"}
BURN_TEXT = "/fleet/burn(delta_v = 0.25 m/s, direction = PROGRADE)"


def replace_in_responses(monkeypatch, old, new):
    """Mock a faulty server."""
    send_request = httpx.Client.request

    def send_and_replace(*arguments, **options):
        response = send_request(*arguments, **options)
        return httpx.Response(response.status_code, text=response.text.replace(old, new))

    monkeypatch.setattr(httpx.Client, "request", send_and_replace)


def test_issue_by_name_at_utc_time(deployment, operator):
    time = operator.genesis.convert_to_utc(operator.get_overview()["time_ms"]) + timedelta(hours=40)
    preview = operator.preview_command(1, "burn", ARGUMENTS, execute_at=time)
    assert datetime.fromisoformat(preview.report["forecast"]["executed"]["expected_utc"]) == time
    status = operator.get_command(operator.issue_command(1, "burn", ARGUMENTS, execute_at=time, reason="drag"))
    assert (status.decoded["text"], status.order["reason"], status.author) == (BURN_TEXT, "drag", "operator-1")
    assert status.decoded["arguments"][0] == {"name": "delta_v", "value": 0.25, "unit": "m/s", "text": "0.25 m/s"}
    assert operator.preview_command(1, BURN).decoded["result"] == "undecodable"
    with pytest.raises(ValueError, match="no time zone"):
        operator.issue_command(1, BURN, execute_at=time.replace(tzinfo=None))
    with deployment.open_http("auditor") as http:
        report = http.get(f"/v1/commands/{status.id}").json()
        assert (report["decoded"], datetime.fromisoformat(report["command"]["execute_at_utc"])) == (
            status.decoded,
            time,
        )
        packet = http.post("/v1/packets", json={"command": "burn", "arguments": ARGUMENTS}).json()
        assert packet["packet_hex"] == status.order["action"]["bytes"]
        assert http.get("/v1/dictionary").json()["digest"] == status.order["dictionary"]
        assert http.post("/v1/packets", json={"command": "burn"}).status_code == 400
    operator.cancel_command(status.id)


def test_search_text_entry_by_utc(deployment, operator):
    entry = operator.submit_entries([create_operator_action("Δv check")])
    start = operator.genesis.convert_to_utc(entry.time_ms)
    period = {"from_utc": start.isoformat(), "to_utc": (start + timedelta(milliseconds=1)).isoformat()}
    assert [found.position for found in operator.search_entries(kind="operator-action", **period)] == [entry.position]
    with deployment.open_http("auditor") as http:
        path = f"/v1/centers/{CENTER}/entries"
        [item] = http.get(path, params=period | {"kind": "operator-action"}).json()["items"]
        assert (item["text"], datetime.fromisoformat(item["time_utc"])) == ("Δv check", start)
        for parameters in ({"from_utc": "2031-05-04"}, period | {"from_ms": 0}):
            assert http.get(path, params=parameters).status_code == 400


def test_execute_campaign_after_one_approval(deployment, operator):
    previews = operator.preview_campaign(CAMPAIGN_PATH)
    campaign_id = operator.issue_campaign(CAMPAIGN_PATH)
    with pytest.raises(ApiError, match="approver"):
        operator.approve_campaign(campaign_id)
    with deployment.create_client("operator-2") as approver:
        commands = approver.get_campaign(campaign_id).commands
        assert [command.decoded for command in commands] == [preview.decoded for preview in previews]
        assert commands[4].decoded["text"] == BURN_TEXT
        with pytest.raises(ApiError, match="as a whole"):
            approver.approve_command(campaign_id)
        assert [approver.approve_campaign(campaign_id) for _ in range(2)] == [12, 0]
    wait_until(
        lambda: {command.report["stage"] for command in operator.get_campaign(campaign_id).commands} == {"executed"}
    )


def test_verify_outcomes_of_routine_campaign_that_is_signed_as_a_sequence(operator, tmp_path):
    steps = [f'[[step]]\npacket = "1010c000000101{index:02x}"\n' for index in range(4)]
    path = tmp_path / "upload.toml"
    path.write_text('name = "upload"\nsatellites = [2]\n' + "".join(steps) + 'execute_at = "+40h"\n')
    last_id = operator.issue_campaign(path)
    reports = [command.report for command in operator.get_campaign(last_id).commands]
    assert [report["command"]["sequence"]["index"] for report in reports] == [0, 1, 2, 3]
    operator.cancel_command(last_id)
    expected = ["executed"] * 3 + ["cancelled"]
    wait_until(lambda: [operator.get_command(report["id"]).outcome for report in reports] == expected)


def test_release_no_part_of_a_large_campaign_whose_last_command_conflicts(deployment, operator, tmp_path):
    packet = "1100c0000f9f" + "00" * 4000
    steps = [f'[[step]]\npacket = "{packet}"\nexecute_at = "+{1800 + 10 * index}min"\n' for index in range(70)]
    path = tmp_path / "large.toml"
    path.write_text('name = "large"\nsatellites = [3]\n' + "".join(steps))
    campaign_id = operator.issue_campaign(path)
    with deployment.create_client("operator-2") as approver:
        burn = approver.issue_command(3, BURN, execute_at_ms=operator.get_command(campaign_id).order["execute_at"])
        operator.approve_command(burn, allow_conflicts=True)
        with pytest.raises(ApiError, match=burn):
            approver.approve_campaign(campaign_id)
        assert not any(command.report["is_authorized"] for command in approver.get_campaign(campaign_id).commands)
        approver.cancel_command(burn)
    operator.cancel_campaign(campaign_id)


def test_refuse_altered_campaign_and_dictionary(deployment, operator, monkeypatch):
    campaign_id = operator.issue_campaign(CAMPAIGN_PATH)
    with deployment.create_client("operator-2") as approver:
        replace_in_responses(monkeypatch, "m/s", "mm/s")
        assert "another digest" in approver.get_campaign(campaign_id).commands[4].decoded["reason"]
        with pytest.raises(ValueError, match="another digest"):
            approver.issue_command(1, "burn", ARGUMENTS)
        replace_in_responses(monkeypatch, "013e80000001", "013e80000002")
        with pytest.raises(ProofError, match="do not form the campaign"):
            approver.approve_campaign(campaign_id)
    deployment.run_orbital("campaign", "cancel", campaign_id)


def test_repeat_own_campaign_cancellation_once_at_each_center(two_center_deployment):
    deployment = two_center_deployment
    deployment.kill_nodes("satellite")
    first, second = (deployment.create_client("operator-1", center=center) for center in (1001, 1002))
    campaign_id = first.issue_campaign(CAMPAIGN_PATH)
    http = deployment.open_http("operator-1")

    def is_cancellable_at_some_center():
        return http.get(f"/v1/campaigns/{campaign_id}").json()["actions"]["cancel"]["is_allowed"]

    assert first.cancel_campaign(campaign_id) == 12
    wait_until(lambda: not first.get_campaign(campaign_id).actions["cancel"]["is_allowed"])
    assert first.cancel_campaign(campaign_id) == 0
    assert is_cancellable_at_some_center()
    # The package of release 59c83e23 names no center.
    first._http.event_hooks["request"].append(
        lambda request: setattr(request, "url", request.url.copy_remove_param("center"))
    )
    assert first.cancel_campaign(campaign_id) == 12
    assert second.cancel_campaign(campaign_id) == 12
    wait_until(lambda: not is_cancellable_at_some_center())


def test_read_campaign_and_key_in_utf_16(deployment, operator, tmp_path):
    def convert_file(path):
        (tmp_path / path.name).write_text(path.read_text(), encoding="utf-16")
        return tmp_path / path.name

    assert len(operator.preview_campaign(convert_file(CAMPAIGN_PATH))) == 12
    key = SecretKey.read_file(convert_file(deployment.directory / "cluster/clients/operator-1/secret.key"))
    assert key.public_key == operator._key.get_public_key()


@pytest.fixture
def three_center_deployment(tmp_path):
    yield from run_deployment(tmp_path, center_count=3, speed=60)


def test_cancel_campaign_with_busy_key_while_other_centers_are_down(three_center_deployment):
    deployment = three_center_deployment
    operator = deployment.create_client("operator-1", timeout_s=60)
    campaign_id = operator.issue_campaign(CAMPAIGN_PATH)
    deployment.kill_nodes("validator-100[23]")
    is_finished = threading.Event()

    def submit_until_finished():
        client = deployment.create_client("operator-1")
        while not is_finished.wait(0.2):
            client.submit_entries([create_operator_action("busy")])

    with ThreadPoolExecutor() as executor:
        executor.submit(submit_until_finished)
        try:
            assert operator.cancel_campaign(campaign_id) == 12
        finally:
            is_finished.set()
