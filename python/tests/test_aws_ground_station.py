"""The adapter's real boto3 client against a scheduler on loopback, whose every message must fit AWS's service model."""

import json
import re
import threading
import uuid
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import boto3
import botocore.session
import httpx
import pytest
from botocore.validate import validate_parameters
from conftest import Deployment, format_plan, wait_until

from orbital_ledger import aws_ground_station

MODEL = botocore.session.get_session().get_service_model("groundstation")
ARN_PREFIX = "arn:aws:groundstation:us-east-2:123456789012"
PROFILE_ARN = f"{ARN_PREFIX}:mission-profile/{uuid.UUID(int=1)}"
TOKEN = "0123456789abcdef0123456789abcdef"
START = datetime.now(UTC).replace(microsecond=250_000) + timedelta(days=1)


def check_message(value, shape):
    validate_parameters(value, shape)
    for name, member in shape.members.items():
        if name in value and "pattern" in member.metadata and name != "nextToken":
            assert re.fullmatch(member.metadata["pattern"], value[name]), name


class Provider(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), ProviderHandler)
        self.contacts = {}
        self.error_codes = {}

    def answer_call(self, operation, request):
        if operation == "ReserveContact":
            contact_id = str(uuid.uuid4())
            self.contacts[contact_id] = request | {"contactId": contact_id, "contactStatus": "SCHEDULING"}
            return {"contactId": contact_id}
        if operation == "CancelContact":
            self.contacts[request["contactId"]]["contactStatus"] = "CANCELLED"
            return request
        matches = [
            contact
            for contact in self.contacts.values()
            if contact["contactStatus"] in request["statusList"]
            and request["startTime"] <= contact["startTime"]
            and contact["endTime"] <= request["endTime"]
        ]
        offset = int(request.get("nextToken", 0))
        next_token = {"nextToken": f"{offset + 2:03}"} if offset + 2 < len(matches) else {}
        return {"contactList": matches[offset : offset + 2]} | next_token

    def list_starts(self, status="SCHEDULING"):
        contacts = (contact for contact in self.contacts.values() if contact["contactStatus"] == status)
        return sorted(round((contact["startTime"] - START.timestamp()) / 3600) for contact in contacts)

    def find_contact(self, hour):
        return [item for item in self.contacts.values() if item["startTime"] // 1 == create_start_s(hour)][-1]


class ProviderHandler(BaseHTTPRequestHandler):
    def handle_call(self):
        assert self.headers["Authorization"].startswith("AWS4-HMAC-SHA256")
        request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        for operation in map(MODEL.operation_model, ["ReserveContact", "CancelContact", "ListContacts"]):
            pattern = operation.http["requestUri"].replace("{contactId}", "(?P<contactId>.+)")
            if operation.http["method"] == self.command and (match := re.fullmatch(pattern, self.path)):
                request |= match.groupdict()
                break
        check_message(request, operation.input_shape)
        if error_code := self.server.error_codes.get(operation.name):
            response = {"message": f"{operation.name} failed"}
            self.send_response(400)
            self.send_header("x-amzn-ErrorType", error_code)
        else:
            response = self.server.answer_call(operation.name, request)
            check_message(response, operation.output_shape)
            self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(response).encode())

    do_POST = do_DELETE = handle_call


@contextmanager
def run_server(server):
    threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    with server:
        yield server
        server.shutdown()


@pytest.fixture
def provider(monkeypatch):
    with run_server(Provider()) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        monkeypatch.setattr(aws_ground_station, "CALL_START_TIMEOUT_S", 600)
        yield server


@contextmanager
def run_adapter(directory):
    arns = "\n".join(f'{number} = "{ARN_PREFIX}:satellite/{uuid.UUID(int=number)}"' for number in range(1, 5))
    (directory / "station.token").write_text(TOKEN + "\r\n", encoding="utf-8-sig")
    (directory / "aws.toml").write_text(
        'center = 1001\nport = 0\ntoken_file = "station.token"\nstate_file = "state.json"\nregion = "us-east-2"\n'
        f'ground_station = "Ohio 1"\nmission_profile_arn = "{PROFILE_ARN}"\n[satellite_arns]\n{arns}'
    )
    with run_server(aws_ground_station.create_server(directory / "aws.toml", boto3.Session("id", "secret"))) as server:
        yield f"http://127.0.0.1:{server.server_port}/v1/schedules/1001"


def create_start_s(hour):
    return int(START.timestamp()) + 1 + 3600 * hour


def create_pass(hour, **fields):
    start = START + timedelta(hours=hour)
    times = {"start_utc": start.isoformat(), "end_utc": (start + timedelta(minutes=8)).isoformat()}
    return times | {"satellite": 1, "peer": 1001, "bytes_per_s": 2000} | fields


def put_schedule(url, passes, term=5, from_hour=0, token=TOKEN):
    rows = [create_pass(row) if isinstance(row, int) else row for row in passes]
    body = {"term": term, "from_utc": (START + timedelta(hours=from_hour)).isoformat(), "passes": rows}
    return httpx.put(url, json=body, headers={"Authorization": f"Bearer {token}"}, timeout=120, trust_env=False)


def test_reserve_each_pass_once_and_cancel_only_own_contacts_after_from_utc(provider, tmp_path):
    no_exceptions = {"refused": [], "retained": []}
    with run_adapter(tmp_path) as url:
        for _ in range(2):
            assert put_schedule(url, [0, 1, 2, 3, create_pass(4, site="Oregon 1")]).json() == no_exceptions
        assert provider.list_starts() == [0, 1, 2, 3, 4]
    assert [provider.find_contact(hour)["groundStation"] for hour in (3, 4)] == ["Ohio 1", "Oregon 1"]
    assert provider.find_contact(0)["endTime"] == create_start_s(0) + 479
    del provider.find_contact(2)["tags"]
    with run_adapter(tmp_path) as url:
        assert put_schedule(url, [], term=4).status_code == 409
        assert put_schedule(url, [1], from_hour=1).json() == no_exceptions
    assert (provider.list_starts(), provider.list_starts("CANCELLED")) == ([0, 1, 2], [3, 4])


def test_withdraw_failed_contact_also_within_lead_time_and_reserve_it_again_on_request(provider, tmp_path):
    with run_adapter(tmp_path) as url:
        put_schedule(url, [0, 1])
        provider.find_contact(0)["contactStatus"] = "AWS_CANCELLED"
        provider.find_contact(1).update(contactStatus="FAILED_TO_SCHEDULE", errorMessage="no antenna")
        expected = [create_pass(0, reason="AWS_CANCELLED"), create_pass(1, reason="no antenna")]
        assert sorted(put_schedule(url, [1], from_hour=1).json()["refused"], key=str) == expected
        assert provider.list_starts() == []
        assert put_schedule(url, [1], from_hour=1).json()["refused"] == []
        assert provider.list_starts() == [1]


def test_report_refusals_and_answer_503_while_the_provider_fails(provider, tmp_path, monkeypatch):
    with run_adapter(tmp_path) as url:
        put_schedule(url, [0])
        provider.error_codes = dict.fromkeys(["ReserveContact", "CancelContact"], "InvalidParameterException")
        assert put_schedule(url, [1, create_pass(2, satellite=9)]).json() == {
            "refused": [
                create_pass(2, satellite=9, reason="satellite_arns lacks satellite 9"),
                create_pass(1, reason="ReserveContact failed"),
            ],
            "retained": [create_pass(0, reason="CancelContact failed")],
        }
        provider.error_codes = {"ReserveContact": "DependencyException"}
        response = put_schedule(url, [0, 1])
        assert response.status_code == 503 and "DependencyException" in response.text
        provider.error_codes = {}
        monkeypatch.setattr(aws_ground_station, "CALL_START_TIMEOUT_S", -1)
        assert put_schedule(url, [0, 1]).status_code == 503
        assert provider.list_starts() == [0]


def test_keep_booked_contact_whatever_the_site_of_its_pass_is(provider, tmp_path):
    with run_adapter(tmp_path) as url:
        for site in ["Oregon 1", None, "Ohio 1"]:
            assert put_schedule(url, [create_pass(0, site=site)]).json() == {"refused": [], "retained": []}
    assert [(item["groundStation"], item["contactStatus"]) for item in provider.contacts.values()] == [
        ("Oregon 1", "SCHEDULING")
    ]


def test_answer_schedule_whose_refusals_alone_exceed_the_time_of_a_request(provider, tmp_path, monkeypatch):
    clock = SimpleNamespace(time_s=0)
    monkeypatch.setattr(aws_ground_station, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(aws_ground_station, "CALL_START_TIMEOUT_S", 1.5)
    monkeypatch.setattr(aws_ground_station, "CONCURRENT_CALL_COUNT", 1)
    describe_refusal = aws_ground_station.describe_refusal

    def describe_slow_refusal(error):
        clock.time_s += 1
        return describe_refusal(error)

    monkeypatch.setattr(aws_ground_station, "describe_refusal", describe_slow_refusal)
    provider.error_codes = {"ReserveContact": "ResourceLimitExceededException"}
    with run_adapter(tmp_path) as url:
        responses = [put_schedule(url, range(6)) for _ in range(3)]
        assert [response.headers.get("Retry-After") for response in responses] == ["1", "1", None]
        assert len(responses[-1].json()["refused"]) == 6
        provider.error_codes = {}
        assert put_schedule(url, range(6)).json()["refused"] == []


def test_refuse_wrong_token_path_and_passes(provider, tmp_path):
    with run_adapter(tmp_path) as url:
        assert put_schedule(url, [0], token="x" * 32).status_code == 401
        assert put_schedule(url.replace("/1001", "/1002"), [0]).status_code == 404
        for row in [create_pass(0, peer=1002), create_pass(0, start_utc="2031-05-04T12:40:00"), {}]:
            assert put_schedule(url, [row]).status_code == 400
    assert provider.contacts == {}


def test_book_the_plan_of_a_planner_service_which_drops_a_contact_that_aws_cancels(provider, tmp_path):
    deployment = Deployment(tmp_path)
    (tmp_path / "plan.ionrc").write_text("".join(format_plan().splitlines(keepends=True)[:80]))
    fleet = ("--satellite-count", 4, "--center-count", 1, "--speed", 60, "--planner-count", 1)
    deployment.run_orbital("cluster", "init", *fleet, "--plan", "plan.ionrc", "--opportunities", "plan.ionrc")
    with run_adapter(tmp_path) as url:
        (tmp_path / "station.token").write_text((tmp_path / "cluster/planning/station.token").read_text())
        config_path = tmp_path / "cluster/planner-1/node.toml"
        config_path.write_text(re.sub(r"http://\S+/v1/schedules/1001", url, config_path.read_text()))
        deployment.run_orbital("cluster", "up")
        try:
            wait_until(lambda: len(provider.contacts) >= 10)
            contact = max(list(provider.contacts.values())[:10], key=lambda item: item["startTime"])
            contact.update(contactStatus="AWS_CANCELLED", errorMessage="antenna outage")
            wait_until(lambda: "antenna outage" in (tmp_path / "cluster/planner-1/output.log").read_text(), 600)
        finally:
            deployment.run_orbital("cluster", "down")
