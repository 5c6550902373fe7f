"""Alerts and tokens while a center cannot be read."""

import subprocess
import time

import httpx
import pytest
from conftest import BINARY, BURN, CENTER, format_plan, run_deployment, wait_until

# Longer than a read may take before the mirror answers, and than a forecast is cached.
STABLE_PERIOD_S = 20


def wait_until_stable(is_expected):
    last_failure_time = time.monotonic()

    def is_stable():
        nonlocal last_failure_time
        if not is_expected():
            last_failure_time = time.monotonic()
        return time.monotonic() - last_failure_time > STABLE_PERIOD_S

    wait_until(is_stable)


@pytest.fixture
def slow_deployment(tmp_path):
    yield from run_deployment(tmp_path, center_count=2, speed=30)


def test_report_burn_of_stopped_center_whose_mirror_is_read(slow_deployment):
    deployment = slow_deployment
    operator, approver = (deployment.create_client(f"operator-{number}", center=1002) for number in (1, 2))
    command_id = operator.issue_command(1, BURN, execute_at_ms=operator.get_overview()["time_ms"] + 11 * 3_600_000)
    deployment.kill_nodes("gateway")
    approver.approve_command(command_id)
    http = deployment.open_http("auditor")
    wait_until(lambda: http.get("/v1/commands?stage=awaiting-root").json().get("items"))
    deployment.kill_nodes("validator-1002")

    def has_alert():
        alerts = operator.get_overview()["command_alerts"]
        return alerts["unread_centers"] == [1002] and [item["kind"] for item in alerts["items"]] == ["at-risk"]

    command = [BINARY, "gateway", "--config", f"cluster/gateway-{CENTER}/node.toml"]
    with subprocess.Popen(command, cwd=deployment.directory) as gateway:
        try:
            wait_until_stable(has_alert)
        finally:
            gateway.kill()


@pytest.fixture
def deployment_without_wan(tmp_path):
    plan = "".join(format_plan().replace(f" {CENTER} ", f" {center} ") for center in (1001, 1002, 1003))
    yield from run_deployment(tmp_path, center_count=3, speed=1200, plan=plan, has_wan=False)


def test_count_no_removed_center_as_unread_without_wan(deployment_without_wan):
    deployment = deployment_without_wan
    deployment.apply_operation("retire-center", 1003)
    draft = ("governance", "draft", "probe.json", "retire-center", 1003)
    wait_until(lambda: deployment.run_orbital(*draft, check=False).returncode == 0, timeout_s=240)
    deployment.apply_operation("retire-center", 1003)
    deployment.run_orbital("cluster", "remove", 1003)
    deployment.stop_main_server()
    deployment.start_main_server()
    http = deployment.open_http("auditor")
    wait_until(lambda: {log["center"] for log in http.get("/v1/commands").json().get("unread_logs", [])} == {1003})
    wait_until(lambda: "\norbital_commands_unread_centers 0.0\n" in http.get("/metrics").text)


def test_refuse_revoked_token_after_restart_while_its_center_is_down(deployment_without_wan):
    deployment = deployment_without_wan
    headers = {"Authorization": f"Bearer {deployment.create_client('auditor').create_token(900)}"}

    def fetch_status():
        return httpx.get(f"{deployment.url}/v1/centers/1002/entries", headers=headers, timeout=60).status_code

    deployment.kill_nodes("satellite")
    deployment.apply_operation("revoke-principal", 3, options=())
    wait_until(lambda: fetch_status() == 401)
    deployment.stop_main_server()
    deployment.kill_nodes(f"validator-{CENTER}")
    deployment.start_main_server()
    assert wait_until(lambda: (status := fetch_status()) != 503 and status) == 401
