"""The HTTP API itself: its description, authentication and errors."""

import socket
import ssl
import subprocess
from contextlib import ExitStack
from http.client import HTTPConnection

import httpx
import jsonschema
import pytest
import yaml
from conftest import BURN, CAMPAIGN_PATH, CENTER, HOUSEKEEPING, wait_until

from orbital_ledger import ApiError, Position, create_operator_action


@pytest.fixture(scope="module")
def specification(deployment):
    return yaml.safe_load(httpx.get(f"{deployment.url}/openapi.yaml").text)


def validate_body(specification, schema, body):
    jsonschema.validate(body, schema | {"components": specification["components"]})


def test_match_openapi_document(deployment, operator, specification, tmp_path):
    command_id = operator.issue_command(4, HOUSEKEEPING)
    wait_until(lambda: operator.get_command(command_id).outcome)
    http = deployment.open_http("auditor")
    campaign_id, digest = operator.issue_campaign(CAMPAIGN_PATH), http.get("/v1/dictionary").json()["digest"]
    deployment.run_orbital("campaign", "cancel", campaign_id)
    (tmp_path / "note.txt").write_text("reason")
    waiting_id = operator.issue_command(4, BURN, attachments=[tmp_path / "note.txt"])
    file_digest = operator.get_command(waiting_id).order["attachments"][0]["digest"]
    for template, operations in specification["paths"].items():
        schema = (
            operations.get("get", {}).get("responses", {}).get("200", {}).get("content", {}).get("application/json")
        )
        if schema:
            parameters = {"from_ms": 0, "to_ms": 3_600_000} if template == "/v1/passes" else {}
            identifier = (
                campaign_id if "campaigns" in template else waiting_id if "expediting" in template else command_id
            )
            path_digest = file_digest if "attachments" in template else digest
            path = template.format(center=CENTER, satellite=4, position="0:0", id=identifier, digest=path_digest)
            response = http.get(path, params=parameters)
            assert response.status_code == 200 and response.json(), template
            validate_body(specification, schema["schema"], response.json())
    operator.cancel_command(waiting_id)
    for item in http.get(f"/v1/centers/{CENTER}/entries").json()["items"]:
        position = Position.parse_text(item["position"])
        assert operator.get_entry(position).entry == item["leaf"]["entry"]


def test_require_token_everywhere_but_health_and_login(deployment, operator, specification):
    forged = operator.create_token()[:-2] + ("00" if operator.create_token()[-2:] != "00" else "11")
    for template, operations in specification["paths"].items():
        if template == "/v1/login":
            continue
        url = deployment.url + template.format(center=CENTER, satellite=4, position="0:0", id="0" * 64, digest="0" * 64)
        for method in operations.keys() - {"parameters"}:
            for token in (None, "garbage", forged, operator.create_token(-1)):
                response = httpx.request(method, url, headers={"Authorization": f"Bearer {token}"} if token else {})
                assert response.status_code == (200 if template == "/health" else 401), (method, template)


def test_enforce_roles(deployment):
    for name in ("auditor", "relay"):
        with pytest.raises(ApiError, match="forbidden"):
            deployment.create_client(name).submit_entries([create_operator_action("not permitted")])
    with pytest.raises(ApiError, match="forbidden"):
        deployment.create_client("submitter-1").issue_command(1, HOUSEKEEPING)
    assert deployment.open_http("submitter-1").post("/v1/blobs", content=b"image").status_code == 403


def test_log_repeated_submission_once_and_only_for_its_author(deployment, operator):
    requests = []
    operator._http.event_hooks["request"].append(requests.append)
    first = operator.submit_entries([create_operator_action("once")])
    options = {"content": requests[-1].content, "headers": {"Content-Type": "application/json"}}
    assert deployment.open_http("operator-1").post(requests[-1].url, **options).json()["position"] == str(
        first.position
    )
    assert deployment.open_http("operator-2").post(requests[-1].url, **options).status_code == 403


@pytest.mark.parametrize(
    ("path", "status_code", "text"),
    [
        ("1001/entries/7", 400, "EPOCH:INDEX"),
        ("1001/entries/0:999999999", 404, "no entry"),
        ("1001/entries/9:0", 404, "no entry"),
        ("1001/entries?limit=0", 400, "limit"),
        ("1001/entries?kind=burn", 400, "telemetry"),
        ("1001/entries?satelite=1", 400, "satelite"),
        ("1002/entries", 404, "1002"),
        ("1001/commands/" + "0" * 64, 404, "has not logged"),
    ],
)
def test_name_cause_of_bad_request(deployment, specification, path, status_code, text):
    response = deployment.open_http("auditor").get(f"/v1/centers/{path}")
    assert response.status_code == status_code and text in response.json()["message"], response.text
    validate_body(specification, {"$ref": "#/components/schemas/Error"}, response.json())


@pytest.mark.parametrize(
    ("method", "path", "body", "status_code"),
    [
        ("DELETE", f"/v1/centers/{CENTER}/entries", {}, 405),
        ("POST", "/v1/overview", {}, 405),
        ("PUT", "/health", {}, 405),
        ("POST", f"/v1/centers/{CENTER}/events", {}, 405),
        ("GET", "/v2", {}, 404),
        ("GET", "/v1/centers/%ff/entries", {}, 400),
        ("POST", f"/v1/centers/{CENTER}/entries", {"content": "text"}, 415),
        ("POST", f"/v1/centers/{CENTER}/entries", {"json": {}}, 422),
        ("POST", f"/v1/centers/{CENTER}/entries", {"json": "0" * 530_000}, 413),
    ],
)
def test_describe_every_error_in_json(deployment, specification, method, path, body, status_code):
    response = deployment.open_http("auditor").request(method, path, **body)
    assert response.status_code == status_code and ("allow" in response.headers) == (status_code == 405)
    validate_body(specification, {"$ref": "#/components/schemas/Error"}, response.json())


def test_require_tls_beyond_loopback(deployment):
    assert "needs a TLS certificate" in deployment.run_orbital("serve", "--listen", "0.0.0.0:0", check=False).stderr
    request = "req -x509 -newkey ed25519 -nodes -subj /CN=orbital -addext subjectAltName=IP:127.0.0.1"
    command = ["openssl", *request.split(), "-keyout", "tls.key", "-out", "tls.crt"]
    subprocess.run(command, cwd=deployment.directory, check=True, capture_output=True)
    files = (
        "--tls-certificate",
        "tls.crt",
        "--tls-key",
        "tls.key",
        "--profile",
        "cluster/clients/auditor/profile.toml",
    )
    server, url = deployment.start_server("--listen", "127.0.0.1:0", *files)
    try:
        tls = ssl.create_default_context(cafile=deployment.directory / "tls.crt")
        assert url.startswith("https://")
        assert deployment.create_client("auditor", url, tls=tls).get_overview()["centers"][0]["center"] == CENTER
    finally:
        server.kill()
        server.communicate()


def test_serve_checkpoint_as_signed_note(deployment, operator):
    entry = operator.submit_entries([create_operator_action("noted")])
    http = deployment.open_http("auditor")

    def read_covering_note():
        body, signatures = http.get(f"/v1/centers/{CENTER}/checkpoint").text.split("\n\n")
        return int(body.splitlines()[1]) > entry.position.entry_index and signatures.splitlines()

    assert [line[0] for line in wait_until(read_covering_note)] == ["\u2014"] * 5


def test_close_unauthenticated_connections_and_keep_authenticated_ones(deployment, operator):
    address = ("127.0.0.1", httpx.URL(deployment.url).port)
    authenticated = HTTPConnection(*address, timeout=60)

    def get_overview_status():
        authenticated.request("GET", "/v1/overview", headers={"Authorization": f"Bearer {operator.create_token()}"})
        with authenticated.getresponse() as response:
            response.read()
            return response.status

    assert get_overview_status() == 200
    with socket.create_connection(address, timeout=60) as unauthenticated:
        unauthenticated.sendall(b"GET /v1/overview HTTP/1.1\r\n")
        assert unauthenticated.recv(1) == b""
    assert get_overview_status() == 200
    authenticated.close()


def test_leave_subscriptions_to_other_principals(deployment):
    with ExitStack() as stack:
        auditor, operator = (stack.enter_context(deployment.open_http(name)) for name in ("auditor", "operator-2"))

        def open_stream(http):
            return stack.enter_context(http.stream("GET", f"/v1/centers/{CENTER}/events?satellite=999")).status_code

        assert [open_stream(auditor) for _ in range(65)] == [200] * 64 + [503]
        assert open_stream(operator) == 200


def test_leave_upload_space_to_other_operators(private_deployment):
    def upload_image(name, number):
        image = bytes([number]) * (8 << 20)
        with private_deployment.create_client(name) as client, private_deployment.open_http(name) as http:
            signature = client._key.sign_upload(client._genesis, client.principal, image)
            return http.post("/v1/blobs", params={"signature": signature}, content=image).is_success

    assert [upload_image("operator-1", number) for number in range(17)] == [True] * 16 + [False]
    assert upload_image("operator-2", 17)
