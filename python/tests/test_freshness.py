"""The server gives no answer from state that has not caught up."""

import json
import shutil
import signal
import time
from http.client import HTTPConnection

import httpx
from conftest import CENTER, wait_until

from orbital_ledger import create_operator_action, create_telemetry

PATH = f"/v1/centers/{CENTER}"


def test_catch_up_before_first_answer_after_pause_or_restart(private_deployment):
    deployment = private_deployment
    operator, revoked_token = deployment.create_client("operator-1"), deployment.create_client("auditor").create_token()
    for _ in range(25):
        operator.submit_entries([create_telemetry(1, b"filler")] * 4000)
    old_entry = operator.submit_entries([create_telemetry(2, b"packet of epoch 0")])

    deployment.server.send_signal(signal.SIGSTOP)
    deployment.apply_operation("revoke-principal", 3)
    deployment.replace_validators()
    connections = []
    for path, token in (("/v1/registry", revoked_token), ("/v1/overview", operator.create_token())):
        connections.append(HTTPConnection("127.0.0.1", httpx.URL(deployment.url).port, timeout=60))
        connections[-1].request("GET", path, headers={"Authorization": f"Bearer {token}"})
    deployment.server.send_signal(signal.SIGCONT)
    assert connections[0].getresponse().status == 401
    assert json.load(connections[1].getresponse())["centers"][0]["epoch"] == 1
    new_entry = operator.submit_entries([create_operator_action("epoch 1")])

    def send_first_request(path, token):
        deployment.stop_main_server()
        shutil.rmtree(deployment.directory / "cluster/clients/relay/data", ignore_errors=True)
        deployment.start_main_server()
        return httpx.get(deployment.url + PATH + path, headers={"Authorization": f"Bearer {token}"}, timeout=60)

    assert send_first_request("/entries/0:0", revoked_token).status_code == 401
    assert send_first_request(f"/entries/{new_entry.position}", operator.create_token()).status_code == 200
    page = send_first_request(f"/entries?packet_digest={old_entry.entry['digest']}", operator.create_token()).json()
    assert ([item["position"] for item in page["items"]], page["is_complete"]) == ([str(old_entry.position)], True)


def test_find_each_entry_as_soon_as_it_is_acknowledged(operator):
    for number in range(20):
        packet = f"acknowledged {number}".encode()
        entry = operator.submit_entries([create_telemetry(1, packet)])
        assert [found.position for found in operator.find_packet(packet)] == [entry.position]


def test_end_idle_subscription_when_token_expires(deployment, operator):
    headers = {"Authorization": f"Bearer {operator.create_token(4)}"}
    response = httpx.get(f"{deployment.url}{PATH}/events?cursor=0:999999999", headers=headers, timeout=60)
    assert response.status_code == 200 and "event: error" in response.text and "expired" in response.text


def test_report_unknown_without_gateways_or_validators(private_deployment):
    http = private_deployment.open_http("auditor")

    def get_overview():
        return http.get("/v1/overview").json()

    wait_until(lambda: get_overview()["blocks_in_flight"] is not None)
    private_deployment.kill_nodes("gateway")
    wait_until(lambda: get_overview()["blocks_in_flight"] is None)
    assert get_overview()["centers"][0]["state"] == "accepting"

    private_deployment.kill_nodes("validator-1001-[123]")
    wait_until(lambda: get_overview()["centers"][0]["state"] == "stopped")
    assert http.get(f"{PATH}/entries?satellite=999").json()["is_complete"] is False

    private_deployment.kill_nodes("validator-1001-[4567]")
    stop_time = time.monotonic()
    wait_until(lambda: get_overview()["centers"][0]["state"] == "unknown")
    assert http.get("/v1/registry").json()["code"] == "retry"
    outage_ms, overview = int(1000 * (time.monotonic() - stop_time)), get_overview()
    assert overview["head_age_ms"] >= outage_ms and overview["centers"][0]["size"] is None
