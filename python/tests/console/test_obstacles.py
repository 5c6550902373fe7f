"""What the console says about commands and centers that faults or governance have stopped."""

import json
import re
import signal
import time

from conftest import BURN, CAMPAIGN_PATH, wait_until

from orbital_ledger.client import compute_command_id

from .browser import format_row_selector
from .test_health import approve_burn
from .test_prospects import HOUR_MS, expect_no_forecast, get_time_ms


def approve_timed_burn(deployment, center=1001):
    times = {"execute_at_ms": get_time_ms(deployment) + 100 * HOUR_MS, "valid_for_ms": 101 * HOUR_MS}
    command_id = deployment.create_client("operator-1", center=center).issue_command(1, BURN, **times)
    deployment.create_client("operator-2", center=center).approve_command(command_id)
    return command_id


def approve_chain(deployment, burn_count):
    """Each burn follows the previous one, and has its own time of issue."""
    command = deployment.create_client("operator-1").get_command(approve_timed_burn(deployment)).command
    orders = [command.entry["order"]]
    for _ in range(burn_count - 1):
        previous = orders[-1]
        orders.append(previous | {"predecessor": compute_command_id(previous), "issued_at": previous["issued_at"] + 1})
    operator, approver = map(deployment.create_client, ("operator-1", "operator-2"))
    for order in orders[1:]:
        signatures = operator._submit_command("entries", order, []).entry["signatures"]
        approver._submit_command("entries", order, signatures)


def test_show_no_forecast_beside_a_possible_run(slow_deployment, page):
    slow_deployment.kill_nodes("validator-1002")
    row = format_row_selector(slow_deployment.create_client("operator-1").issue_command(1, BURN))
    page.sign_in(slow_deployment)
    page.expect_text("#commands", "Incomplete: center 1002")
    text = page.wait_until(lambda: page.get_text(row))
    assert ("may have run" in text) != ("on time" in text), text


def test_mark_burn_whose_approver_is_being_revoked(offline_deployment, page):
    command_id = approve_timed_burn(offline_deployment)
    page.sign_in(offline_deployment)
    page.expect_text(format_row_selector(command_id), "awaiting-root")
    offline_deployment.apply_operation("revoke-principal", 2, options=())
    expect_no_forecast(page, command_id, "will be voided")
    page.expect_text(f"#summary [role=alert]:has(a[title='{command_id}'])", "will be voided")


def test_prove_and_explain_burn_of_closed_epoch_and_name_each_next_step(two_center_deployment, page):
    deployment = two_center_deployment
    deployment.kill_nodes("satellite", signal.SIGSTOP)
    deployment.apply_operation("close-epoch", 1002, 0, options=())
    # The closing is then in an earlier block than the burn's anchor.
    closing_time_ms = get_time_ms(deployment)
    wait_until(lambda: get_time_ms(deployment) > closing_time_ms + HOUR_MS)
    command_id = approve_timed_burn(deployment, center=1002)
    deployment.kill_nodes("satellite", signal.SIGCONT)
    page.sign_in(deployment)
    page.expect_text("#summary", "Epoch 0 of center 1002 is closed")
    page.expect_text("#summary", "replace-validators")

    page.open_command(command_id)
    page.expect_text("#stage", "Governance closed")
    assert "lost a fork" not in page.get_text("#stage")
    page.click_button("proof-1002-0-", "#command")
    path = page.wait_until(lambda: next(page.download_directory.glob("proof-*.json"), None))
    page.wait_until(lambda: path.read_text().endswith("\n}"), "the download")
    assert json.loads(path.read_text())["verdict"]["status"] == "orphaned"

    deployment.replace_validators(1002)
    page.expect_text("#summary", "orbital relog 1002 0")
    deployment.run_orbital("relog", 1002, 0)
    page.wait_until(lambda: "orbital relog" not in page.get_text("#summary"), "the end of the alert")


def test_count_successors_of_cancelled_command_as_stopped(slow_deployment, page):
    operator = slow_deployment.create_client("operator-1")
    slow_deployment.kill_nodes("emulator")
    campaign_id = operator.issue_campaign(CAMPAIGN_PATH)
    slow_deployment.create_client("operator-2").approve_campaign(campaign_id)
    commands = slow_deployment.open_http("auditor").get(f"/v1/campaigns/{campaign_id}").json()["commands"]
    operator.cancel_command(next(command["id"] for command in commands if command["class"] == "hazardous"))
    page.sign_in(slow_deployment)
    page.expect_text("#campaigns [data-label=Commands]", "predecessor-stopped")


def test_forecast_long_chain_while_another_center_is_down(slow_deployment, page):
    deployment = slow_deployment
    approve_chain(deployment, 240)
    deployment.kill_nodes("validator-1002|gateway-1002", signal.SIGKILL)
    page.sign_in(deployment)
    page.expect_text("#commands", "Incomplete: center 1002")

    def has_forecasts():
        texts = page.list_texts("#commands [data-label='Forecast: execution']")
        return texts and all("on time" in text for text in texts)

    page.wait_until(has_forecasts, "a forecast in every row")


def test_show_passes_and_stations_as_unknown_while_no_gateway_answers(slow_deployment, page):
    slow_deployment.kill_nodes("gateway", signal.SIGSTOP)
    slow_deployment.stop_main_server()
    slow_deployment.start_main_server()
    page.sign_in(slow_deployment)
    page.expect_text("#summary", "No gateway answers")
    assert page.list_texts("#satellites [data-label='Next pass']") == ["unknown"] * 4
    assert [text.strip() for text in page.list_texts("#stations [data-label=State]")] == ["unknown"] * 2
    assert "Silent stations" not in page.get_text("#summary")


def test_keep_burn_at_risk_while_only_dead_satellites_have_passes(private_deployment, page):
    deployment = private_deployment
    page.sign_in(deployment)
    page.expect_text("#summary .good", "reachable: 4 of 4")
    deployment.kill_nodes("satellite-3")
    page.expect_text("#summary", "Silent satellites: 3.")
    deployment.kill_nodes("satellite-4")
    start_s = get_time_ms(deployment) // 1000 + 600
    passes = [(start_s + 600 * slot, 3 + slot % 2 if slot < 1000 else 1 + slot % 4) for slot in range(1200)]
    plan = (
        f"a contact +{start} +{start + 480} {link} 2000\n"
        for start, id in passes
        for link in (f"1001 {id}", f"{id} 1001")
    )
    (deployment.directory / "dead.ionrc").write_text("".join(plan))
    # On a slow host, a pass of the old plan is still in progress at `start_s`.
    deployment.run_orbital("plan", "update", "dead.ionrc", "--from", "now", "--allow-overlaps", "--as", "planner")
    command_id = approve_burn(deployment)
    page.expect_text("#summary", "Silent satellites: 3, 4.")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        assert page.get_text("#stations [data-label=State]").strip() == "responsive"
        assert not re.search(r"[1-9]\d*% on time", page.get_text(format_row_selector(command_id)))
    wait_until(lambda: command_id[:12] in page.get_text("#summary"))
