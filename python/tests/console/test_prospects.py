"""What the console says about commands that may have run, or cannot run."""

import signal

import pytest
from conftest import BURN, CAMPAIGN_PATH, HOUSEKEEPING, SATELLITES, run_deployment, wait_until
from selenium.webdriver import Keys

from .browser import format_row_selector
from .test_signing import request_cancellation, start_review

SILENT_SATELLITE = 4
HOUR_MS = 3_600_000


@pytest.fixture
def uplink_only_deployment(tmp_path):
    """Every satellite is always in contact, but SILENT_SATELLITE only receives."""
    links = [(1001, satellite) for satellite in SATELLITES]
    links += [(satellite, 1001) for satellite in SATELLITES if satellite != SILENT_SATELLITE]
    plan = "".join(f"a contact +0 +900000 {sender} {receiver} 2000\n" for sender, receiver in links)
    yield from run_deployment(tmp_path, speed=60, plan=plan)


@pytest.fixture
def late_pass_deployment(tmp_path):
    """No satellite has a contact during a test."""
    links = [link for satellite in SATELLITES for link in ((1001, satellite), (satellite, 1001))]
    plan = "".join(f"a contact +100000 +900000 {sender} {receiver} 2000\n" for sender, receiver in links)
    yield from run_deployment(tmp_path, speed=60, plan=plan)


def get_time_ms(deployment):
    return deployment.open_http("auditor").get("/v1/overview").json()["time_ms"]


def expect_no_forecast(page, command_id, stage_text):
    row = format_row_selector(command_id)
    page.expect_text(f"{row} [data-label=Stage]", stage_text)
    page.wait_until(lambda: page.get_text(f"{row} [data-label='Forecast: execution']") == "none", "no forecast")


def test_count_burn_that_may_have_run_and_forecast_none_that_cannot(uplink_only_deployment, page):
    deployment = uplink_only_deployment
    operator, approver = map(deployment.create_client, ("operator-1", "operator-2"))
    execute_at_ms = get_time_ms(deployment) + 40 * HOUR_MS
    untimed_id = operator.issue_command(SILENT_SATELLITE, BURN)
    cancelled_id = operator.issue_command(SILENT_SATELLITE, BURN, execute_at_ms=execute_at_ms)
    voided_id = operator.issue_command(SILENT_SATELLITE, BURN, execute_at_ms=execute_at_ms)
    unowned_id = approver.issue_command(1, BURN)
    late_id = operator.issue_command(1, BURN, execute_at_ms=get_time_ms(deployment) + 600_000, tolerance_ms=0)
    for command_id in (untimed_id, cancelled_id, voided_id):
        approver.approve_command(command_id, allow_conflicts=True)
    page.sign_in(deployment)
    expect_no_forecast(page, untimed_id, "may have run")
    page.expect_text("#commands", "may have run: 1")

    page.expect_text(format_row_selector(cancelled_id), "uplinked")
    operator.cancel_command(cancelled_id)
    expect_no_forecast(page, cancelled_id, "cancellation under way")

    page.expect_text(format_row_selector(voided_id), "uplinked")
    deployment.apply_operation("revoke-principal", 2)
    expect_no_forecast(page, unowned_id, "cannot be approved")
    page.expect_text("#commands", "needs approval: 2")
    page.open_command(late_id)
    page.expect_text("#stage", "not approved in time")
    page.open_command(voided_id)
    page.expect_text("#stage", "has voided its approval")
    assert "may have run" not in page.get_text("#stage") and "on time" not in page.get_text("#command")


def test_count_timed_burn_from_its_start_time_until_its_downlink(uplink_only_deployment, page):
    deployment = uplink_only_deployment
    page.sign_in(deployment)
    execute_at_ms = get_time_ms(deployment) + HOUR_MS // 2
    burn_id = deployment.create_client("operator-1").issue_command(SILENT_SATELLITE, BURN, execute_at_ms=execute_at_ms)
    deployment.create_client("operator-2").approve_command(burn_id)
    expect_no_forecast(page, burn_id, "may have run")
    assert get_time_ms(deployment) >= execute_at_ms
    page.expect_text("#commands", "may have run: 1")
    page.open_command(burn_id)
    page.expect_text("#stage", "Its last start time has passed. It may have run, so do not issue it again")
    assert "on time" not in page.get_text("#command")


def test_deny_uplink_of_routine_command_only_before_its_pass_and_while_its_gateway_answers(late_pass_deployment, page):
    deployment = late_pass_deployment
    command_id = deployment.create_client("operator-1").issue_command(1, HOUSEKEEPING)
    page.sign_in(deployment)
    page.open_command(command_id)
    page.expect_text("#stage", "no uplink is logged yet")
    wait_until(lambda: "no uplink is logged yet" in deployment.run_orbital("command", "status", command_id).stdout)
    deployment.kill_nodes("gateway")
    page.expect_text("#stage", "a gateway may have sent it without a log entry")
    assert "It may have run" in deployment.run_orbital("command", "status", command_id).stdout


def test_alert_of_cancellation_request_until_its_burn_has_run(deployment, operator, page):
    command_id = operator.issue_command(1, BURN)
    request_cancellation(deployment, command_id)
    page.sign_in(deployment)
    page.expect_text(f"#summary [role=alert]:has(a[title='{command_id}'])", "awaits its second signature")
    request_id = deployment.open_http("auditor").get(f"/v1/commands/{command_id}").json()["cancellation_request"]["id"]
    deployment.create_client("operator-2").approve_command(command_id)
    page.open_command(request_id)
    page.expect_text("#stage .status", "withdrawn")
    page.expect_text("#stage", f"has already reported command {command_id} as executed")


def test_name_effects_of_cancellation_on_other_commands(offline_deployment, page):
    deployment, operator = offline_deployment, offline_deployment.create_client("operator-1")
    burn_id = operator.issue_command(1, BURN)
    successor_id = operator.issue_command(1, HOUSEKEEPING, predecessor=burn_id)
    start_review(page, deployment, "operator-1", burn_id, "Cancel command")
    page.expect_text("#review", f"also stops the commands that wait for it (1): {successor_id[:12]}")

    campaign_id = operator.issue_campaign(CAMPAIGN_PATH)
    first_id, *_, last_id = (command.report["id"] for command in operator.get_campaign(campaign_id).commands)
    page.open_command(first_id)
    page.click_button("Cancel command", "#actions")
    page.expect_text("#review", "never be approved, which stops its other commands (11)")
    request_cancellation(deployment, last_id)
    page.expect_text(f"#campaigns tr:has(a[title='{campaign_id}'])", "cancellation requested for 1")
    assert "under way" not in page.get_text("#campaigns")
    operator.cancel_command(first_id)
    page.expect_text(f"#campaigns tr:has(a[title='{campaign_id}'])", "cancellation under way for 1")
    page.open_command(last_id)
    page.expect_text("#stage", "cannot be approved")
    page.run_script("location.hash = `campaign=${arguments[0]}`", campaign_id)
    page.wait_until(lambda: page.get_text("#campaign").count("cannot be approved") >= 11, "11 blocked commands")
    assert "on time" not in page.get_text("#campaign")


def test_show_failure_of_signature_after_its_dialog_was_closed(offline_deployment, page):
    deployment = offline_deployment
    command_id = deployment.create_client("operator-1").issue_command(1, BURN)
    start_review(page, deployment, "operator-1", command_id, "Cancel command")
    signer = page.pair_signer(deployment, "operator-1")
    page.find_element("#review .primary[aria-disabled=false]")
    deployment.server.send_signal(signal.SIGSTOP)
    page.click_button("Sign", "#review")
    signer.answer_prompt()
    page.expect_text("#review", "Logging…")
    page.press_key(Keys.ESCAPE)
    page.wait_until(lambda: not page.list_texts("#review"), "the dialog's end")
    deployment.stop_main_server()
    page.expect_text("#signing-failures", f"Your cancellation of command {command_id[:12]} has no receipt")


def test_await_center_that_stops_before_its_anchor(slow_deployment, page):
    deployment = slow_deployment
    deployment.kill_nodes("gateway")
    execute_at_ms = get_time_ms(deployment) + 40 * HOUR_MS
    command_id = deployment.create_client("operator-1").issue_command(1, BURN, execute_at_ms=execute_at_ms)
    deployment.create_client("operator-2").approve_command(command_id)
    http = deployment.open_http("auditor")
    wait_until(lambda: http.get(f"/v1/commands/{command_id}").json().get("stage") == "awaiting-root")
    deployment.run_orbital("cluster", "down")
    deployment.run_orbital("cluster", "up", "--only", "gateway,satellite,emulator,validator-1002")
    page.sign_in(deployment)
    page.expect_text(format_row_selector(command_id), "awaits its center")
    page.expect_text(f"#summary [role=alert]:has(a[title='{command_id}'])", "At risk of starting late or never")
    page.expect_text("#summary", "without a known quorum: 1001. ")
    deployment.kill_nodes("validator-1002")
    page.expect_text("#summary", "No command, approval, cancellation or outcome can be logged")


def test_expect_no_start_of_commands_that_follow_cancelled_one(offline_deployment, page):
    deployment = offline_deployment
    operator, approver = map(deployment.create_client, ("operator-1", "operator-2"))
    burn_id = operator.issue_command(1, BURN, execute_at_ms=get_time_ms(deployment) + 40 * HOUR_MS)
    successor_id = operator.issue_command(1, HOUSEKEEPING, predecessor=burn_id)
    last_id = operator.issue_command(1, BURN, predecessor=successor_id)
    late_id = operator.issue_command(1, BURN, execute_at_ms=get_time_ms(deployment) + 600_000, tolerance_ms=0)
    blocked_id = operator.issue_command(1, HOUSEKEEPING, predecessor=late_id)
    for command_id in (burn_id, last_id):
        approver.approve_command(command_id)
    operator.cancel_command(burn_id)
    page.sign_in(deployment)
    for command_id in (successor_id, last_id):
        page.open_command(command_id)
        page.expect_text("#stage", f"It follows command {burn_id}, which is not expected to run")
        assert "which is not expected to run" in deployment.run_orbital("command", "status", command_id).stdout
    page.expect_text(f"#summary [role=alert]:has(a[title='{last_id}'])", "At risk")
    page.open_command(blocked_id)
    page.expect_text("#stage .request", "cannot start")
    page.expect_text("#stage", f"It follows command {late_id}, which has ended without a success")
