"""Each call logs its entries once: with a shared key, a server that lies, and a change of validators."""

import json
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from conftest import run_deployment, wait_until

from orbital_ledger import ApiError, Position, create_operator_action


def list_logged_actions(client, start):
    return [entry.entry for entry in client.read_entries(start) if entry.entry["kind"] == "operator-action"]


def test_log_each_call_once_with_shared_key_and_change_of_validators(private_deployment):
    is_replaced = threading.Event()

    def submit_until_replaced(worker_number):
        results = []
        with private_deployment.create_client("submitter-1") as client:
            while not (is_replaced.is_set() and len(results) >= 25):
                action = create_operator_action(f"{worker_number}-{len(results)}")
                results.append(client.submit_entries([action]))
                assert results[-1].entry == action
            return [*results, client.submit_entries([create_operator_action(f"{worker_number}-last")])]

    with ThreadPoolExecutor(4) as executor:
        workers = [executor.submit(submit_until_replaced, number) for number in range(4)]
        try:
            private_deployment.replace_validators()
        finally:
            is_replaced.set()
        results = sorted((entry for worker in workers for entry in worker.result()), key=lambda entry: entry.position)
    print(f"call_count {len(results)}")
    assert {entry.position.epoch for entry in results} == {0, 1}
    logged = list_logged_actions(private_deployment.create_client("auditor"), Position(0, 0))
    assert logged == [entry.entry for entry in results]


def test_log_equal_entries_of_two_clients_with_one_key_separately(deployment):
    clients = [deployment.create_client("operator-1") for _ in range(2)]
    action = create_operator_action(secrets.token_hex())
    results = [client.submit_entries([action]) for client in clients * 3]
    assert list_logged_actions(clients[0], results[0].position) == [action] * 6
    assert len({result.position for result in results}) == 6


def refuse_every_submission(client, code):
    """Replace the answer to each submission, after the server has logged it."""

    def raise_refusal(response):
        if response.request.method == "POST":
            raise ApiError(code, "forged by the test")

    client._http.event_hooks["response"].append(raise_refusal)


@pytest.mark.parametrize("code", ["sequence-conflict", "epoch-closed"])
def test_log_once_although_server_claims_refusal(operator, code):
    entries = [create_operator_action(secrets.token_hex()) for _ in range(3)]
    start = operator.submit_entries(entries[:1]).position
    refuse_every_submission(operator, code)
    assert operator.submit_entries(entries[1:]).entry == entries[-1]
    assert list_logged_actions(operator, start) == entries


@pytest.mark.parametrize("shown_count", [1, 2])
def test_never_sign_again_while_server_withholds_end_of_log(deployment, operator, monkeypatch, shown_count):
    entries = [create_operator_action(secrets.token_hex()) for _ in range(3)]
    start = operator.submit_entries(entries[:1]).position
    client = deployment.create_client("operator-1", timeout_s=2)
    refuse_every_submission(client, "sequence-conflict")
    send_request = client._http.request

    def truncate_range(method, path, **options):
        if "/batches/" not in path:
            return send_request(method, path, **options)
        page = send_request(method, path, **options | {"params": {"limit": shown_count}}).json()
        return httpx.Response(200, json=page | {"next_position": None})

    monkeypatch.setattr(client._http, "request", truncate_range)
    with pytest.raises(ApiError, match="result .* is unknown"):
        client.submit_entries(entries[1:])
    assert list_logged_actions(operator, start) == entries


def test_report_no_refusal_of_submission_whose_answer_was_lost(operator):
    entries = [create_operator_action(secrets.token_hex()) for _ in range(2)]
    start = operator.submit_entries(entries[:1]).position
    errors = iter([httpx.ReadError("the connection was reset"), ApiError("unauthorized", "the key was revoked")])

    def replace_answer(response):
        if response.request.method == "POST":
            raise next(errors)

    operator._http.event_hooks["response"].append(replace_answer)
    with pytest.raises(ApiError, match="retry: the result .* is unknown: unauthorized"):
        operator.submit_entries(entries[1:])
    assert list_logged_actions(operator, start) == entries


@pytest.mark.parametrize("is_planned", [True, False])
def test_answer_repeated_submission_of_closed_epoch_with_its_entry(two_center_deployment, is_planned):
    deployment = two_center_deployment
    client = deployment.create_client("operator-1", center=1002)
    requests = []
    client._http.event_hooks["request"].append(requests.append)
    entry = client.submit_entries([create_operator_action("repeated")])
    body = json.loads(next(request for request in requests if request.method == "POST").content)
    client.wait_until_ruled(client.submit_entries([create_operator_action("newer")]))
    if is_planned:
        deployment.replace_validators(1002)
        wait_until(lambda: client.submit_entries([create_operator_action("later")]).position.epoch == 1)
    else:
        deployment.apply_operation("close-epoch", 1002, 0)
        deployment.run_orbital("cluster", "down")
        deployment.run_orbital("cluster", "up")
    response = deployment.open_http("operator-1").post("/v1/centers/1002/entries", json=body)
    assert response.json().get("position") == str(entry.position), response.text


def test_name_cause_when_epoch_is_closed_during_submissions(two_center_deployment):
    deployment = two_center_deployment
    has_closed = threading.Event()

    def submit_until_error(name):
        client = deployment.create_client(name, center=1002, timeout_s=5)
        while True:
            was_closed = has_closed.is_set()
            start_s = time.monotonic()
            try:
                client.submit_entries([create_operator_action("note")])
            except ApiError as error:
                # While the epoch is open, the other clients of the key can take every sequence number for timeout_s.
                if was_closed or error.code != "sequence-conflict" or time.monotonic() - start_s < 5:
                    return error.code

    with ThreadPoolExecutor(8) as pool:
        codes = pool.map(submit_until_error, ["operator-1", "operator-2"] * 4)
        deployment.apply_operation("close-epoch", 1002, 0)
        has_closed.set()
    assert set(codes) <= {"epoch-closed", "forked", "orphaned", "retry"}


def test_report_no_refusal_of_logged_submission_whose_lookup_fails(operator, monkeypatch):
    def refuse_read(start):
        raise ApiError("unauthorized", "the key was revoked")

    refuse_every_submission(operator, "epoch-closed")
    monkeypatch.setattr(operator._reader, "read_entries", refuse_read)
    with pytest.raises(ApiError, match="retry: the result .* is unknown: unauthorized"):
        operator.submit_entries([create_operator_action("logged")])


@pytest.mark.parametrize(
    "error", [ApiError("forbidden", "the role was removed"), ApiError("retry", "no quorum"), httpx.ReadError("reset")]
)
def test_count_logged_commands_of_campaign_whose_later_submission_is_refused(private_deployment, tmp_path, error):
    operator = private_deployment.create_client("operator-1")
    steps = (f"[[step]]\npacket = '1010c0000f9f{index:08000x}'\n" for index in range(100))
    path = tmp_path / "large.toml"
    path.write_text("name = 'large'\nreason = 'test'\nsatellites = [1]\n" + "".join(steps))
    submissions = set()

    def refuse_second_submission(request):
        if request.method == "POST" and not request.url.path.endswith("/forecasts"):
            submissions.add(request.content)
            # It applies from the next submission on.
            operator._transport.timeout_s = 0
        if len(submissions) > 1:
            raise error

    operator._http.event_hooks["request"].append(refuse_second_submission)
    with pytest.raises(ApiError, match=rf"partly-logged: the first \d+ of 100 orders are logged.*{error}"):
        operator.issue_campaign(path)


@pytest.fixture(scope="module")
def format_3_deployment(tmp_path_factory):
    yield from run_deployment(tmp_path_factory.mktemp("deployment"), fleet_format=3)


def test_log_equal_entry_of_process_whose_stream_differs_only_below_the_tag(deployment):
    rival, client = (deployment.create_client("operator-1") for _ in range(2))
    action = create_operator_action(secrets.token_hex())
    rival_entries = []

    def sign_first_with_colliding_tag(*arguments):
        signed_bytes, stream_id = client._sign_submission(*arguments)
        if rival_entries:
            return signed_bytes, stream_id
        rival_entries.append(rival.submit_entries([action]))
        return signed_bytes, rival_entries[0].stream_id ^ 1

    client._submitter._sign_submission = sign_first_with_colliding_tag
    entry = client.submit_entries([action])
    assert entry.position > rival_entries[0].position
    assert entry.stream_id >> 40 == entry.stream_tag


def test_return_no_entry_of_other_process_whose_stream_tag_collides(format_3_deployment):
    rival, client = (format_3_deployment.create_client("operator-1") for _ in range(2))
    action = create_operator_action(secrets.token_hex())

    def sign_with_colliding_tag(*arguments):
        signed_bytes, _ = client._sign_submission(*arguments)
        return signed_bytes, rival.submit_entries([action]).stream_tag

    client._submitter._sign_submission = sign_with_colliding_tag
    with pytest.raises(ApiError, match="retry: the result .* is unknown: .*another signature"):
        client.submit_entries([action])


def test_start_no_stream_with_tag_of_previous_submission(format_3_deployment):
    rival, client = (format_3_deployment.create_client("operator-1") for _ in range(2))
    action = create_operator_action(secrets.token_hex())
    colliding_tags = [rival.submit_entries([action]).stream_tag]

    def sign_first_with_colliding_tag(*arguments):
        signed_bytes, stream_tag = client._sign_submission(*arguments)
        return signed_bytes, colliding_tags.pop() if colliding_tags else stream_tag

    client._submitter._sign_submission = sign_first_with_colliding_tag
    client.submit_entries([action])
