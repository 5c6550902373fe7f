"""What the server has shown or indexed stays right through restarts, reloads and stalls."""

import contextlib
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
from conftest import BINARY, CENTER, HOUSEKEEPING, wait_until

from orbital_ledger import ApiError, create_operator_action, create_telemetry
from orbital_ledger.entries import Position

PATH = f"/v1/centers/{CENTER}"


def test_refuse_upload_without_signature_on_that_image(deployment, operator):
    http = deployment.open_http("operator-1")
    signature = operator._key.sign_upload(operator._genesis, operator.principal, b"image")
    assert http.post("/v1/blobs", content=b"image").status_code == 403
    assert http.post("/v1/blobs", params={"signature": signature}, content=b"other").status_code == 403
    assert http.post("/v1/blobs", params={"signature": signature}, content=b"image").status_code == 200


def test_resume_filtered_subscription_after_the_skipped_entries(deployment):
    with deployment.create_client("operator-1") as client:
        skipped = client.submit_entries([create_telemetry(1, b"skipped")])
        create_token = client.create_token
        client._transport._create_token = lambda: create_token(3)
        cursors = []
        client._http.event_hooks["request"].append(lambda request: cursors.append(request.url.params.get("cursor")))
        with ThreadPoolExecutor() as executor:
            match = executor.submit(next, client.subscribe_entries(satellite=999))
            try:
                wait_until(
                    lambda: Position.parse_text((cursors or ["0:-1"])[-1].partition("~")[0]) >= skipped.position, 30
                )
            finally:
                expected = deployment.create_client("operator-2").submit_entries([create_telemetry(999, b"match")])
            assert match.result().position == expected.position


def test_wait_for_ruling_through_an_outage_of_the_server(deployment, monkeypatch):
    with deployment.create_client("operator-1") as client:
        entry = client.submit_entries([create_operator_action("awaited")])
        errors = [httpx.ConnectError("refused"), ApiError("retry", "no center answers")]
        get_entry = client.get_entry

        def fail_first_reads(*arguments, **options):
            if errors:
                raise errors.pop()
            return get_entry(*arguments, **options)

        monkeypatch.setattr(client, "get_entry", fail_first_reads)
        assert client.wait_until_ruled(entry).status == "root-final"


def test_save_each_head_before_it_is_shown(deployment, operator):
    http = deployment.open_http("auditor")
    path = deployment.directory / "cluster/clients/relay/data/client-state"

    def is_head_saved():
        # A newer head can replace the shown one between the two reads.
        return bytes.fromhex(http.get("/v1/head").json()["snapshot_hex"]) in path.read_bytes()

    first_head = http.get("/v1/head").json()["snapshot_hex"]
    operator.submit_entries([create_operator_action("for a new head")])
    wait_until(lambda: http.get("/v1/head").json()["snapshot_hex"] != first_head)
    assert is_head_saved() or is_head_saved() or is_head_saved()


def test_reload_addresses_during_searches(private_deployment):
    deployment = private_deployment
    operator = deployment.create_client("operator-1")
    for _ in range(50):
        operator.submit_entries([create_telemetry(1, b"filler")] * 4000)
    is_finished = threading.Event()

    def repeat_search(http):
        while not is_finished.is_set():
            with contextlib.suppress(httpx.TransportError):
                http.get(f"{PATH}/entries?satellite=1&limit=10")

    path = deployment.directory / "cluster/clients/relay/profile.toml"
    profile = path.read_text()
    with ThreadPoolExecutor(6) as executor:
        for _ in range(6):
            executor.submit(repeat_search, deployment.open_http("auditor"))
        try:
            # Every other profile lacks the address of one validator.
            for text in [re.sub(r"\[\[validators\]\]\n(.+\n)+", "", profile, count=1), profile] * 4:
                wait_until(lambda: next(operator.search_entries(satellite=1)))
                path.with_suffix(".new").write_text(text)
                path.with_suffix(".new").replace(path)
                assert deployment.server.stdout.readline().startswith("Serving on")
        finally:
            is_finished.set()


def test_keep_serving_through_reload_with_unreadable_files(private_deployment):
    deployment = private_deployment
    deployment.stop_main_server()
    opportunities = shutil.copy(deployment.directory / "plan.ionrc", deployment.directory / "opportunities.ionrc")
    command = [BINARY, "serve", "--listen", "127.0.0.1:0", "--opportunities", opportunities]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    deployment.server = subprocess.Popen(command, cwd=deployment.directory, text=True, **pipes)

    def wait_for_line(text):
        return next(line for line in deployment.server.stdout if text in line)

    deployment.url = wait_for_line("Serving on").split()[-1]
    opportunities.unlink()
    path = deployment.directory / "cluster/clients/relay/profile.toml"
    moved_key = path.with_name("secret.key").rename(path.with_name("moved.key"))
    path.with_suffix(".new").write_text(re.sub(r"\[\[validators\]\]\n(.+\n)+", "", path.read_text(), count=1))
    path.with_suffix(".new").replace(path)
    wait_for_line("keeping the previous addresses")
    assert deployment.create_client("auditor").get_overview()
    moved_key.rename(path.with_name("secret.key"))
    wait_for_line("Serving on")


def test_report_center_that_commits_nothing_as_stopped(private_deployment):
    deployment = private_deployment
    deployment.run_orbital("cluster", "down")
    for number in (5, 6, 7):
        path = deployment.directory / f"cluster/validator-{CENTER}-{number}/node.toml"
        text = re.sub(r"clock_offset_ms.*\n", "", path.read_text())
        path.write_text(text.replace("[node]\n", "[node]\nclock_offset_ms = 86400000\n"))
    deployment.run_orbital("cluster", "up")
    http = deployment.open_http("auditor")

    def is_stopped_with_ready_validators():
        deployment.run_orbital("submit", "action", "probe", "--timeout", "2s", check=False)
        center = http.get("/v1/overview").json()["centers"][0]
        return (center["state"], center["ready_validator_count"]) == ("stopped", 7)

    wait_until(is_stopped_with_ready_validators)
    assert http.get("/health").status_code == 503


def test_deny_no_run_of_successor_after_start_time_of_predecessor(private_deployment):
    operator = private_deployment.create_client("operator-1")
    http = private_deployment.open_http("auditor")
    start_ms = http.get("/v1/head").json()["time_ms"] + 3 * 3_600_000
    predecessor = operator.issue_command(1, HOUSEKEEPING, execute_at_ms=start_ms, tolerance_ms=36_000_000)
    successor = operator.issue_command(1, HOUSEKEEPING, predecessor=predecessor)

    def check_report():
        has_started = http.get("/v1/head").json()["time_ms"] >= start_ms
        report = http.get(f"{PATH}/commands/{successor}").json()
        if has_started and report["stage"] == "accepted":
            assert report["explanation"]["is_run_unknown"]
        return report["is_terminal"]

    wait_until(check_report)
