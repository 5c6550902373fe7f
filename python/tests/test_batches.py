"""Reads, searches and subscriptions with one proof for many entries."""

import dataclasses
import itertools
import pickle
import random

import httpx
import pytest

from orbital_ledger import ApiError, Position, ProofError, create_command_record, create_telemetry


def test_return_same_entries_from_range_search_and_subscription(operator):
    generator = random.Random(1)
    satellites = generator.choices([201, 202, 203], [2000, 100, 1], k=12_000)
    entries = [create_telemetry(satellite, generator.randbytes(8)) for satellite in satellites]
    cursor = operator.submit_entries([create_telemetry(200, b"")]).position
    operator.wait_until_ruled(operator.submit_entries(entries[:4000]))
    for offset in (4000, 8000):
        operator.submit_entries(entries[offset : offset + 4000])
    logged = operator.read_entries(Position(cursor.epoch, cursor.entry_index + 1))
    logged = [entry for entry in logged if entry.client == operator.principal]
    assert [entry.entry for entry in logged] == entries
    assert (logged[0].status, logged[-1].status) == ("root-final", "ground-final")
    for satellite in (201, 202, 203):
        expected = [entry for entry in entries if entry["satellite"] == satellite]
        found = list(operator.search_entries(satellite=satellite))
        assert [entry.entry for entry in found] == expected[::-1]
        followed = list(itertools.islice(operator.subscribe_entries(cursor, satellite=satellite), len(expected)))
        assert [entry.entry for entry in followed] == expected
        for entry in generator.choices(found + followed, k=30):
            assert pickle.loads(pickle.dumps(entry)) == operator.verifier.verify_proof(
                dataclasses.asdict(entry)["proof"]
            )


def test_divide_page_of_large_entries(deployment, operator):
    entries = [create_command_record(204, bytes([number]) * 60_000) for number in range(180)]
    for offset in range(0, len(entries), 4):
        operator.submit_entries(entries[offset : offset + 4])
    for order, expected in (("ascending", entries), ("descending", entries[::-1])):
        assert [entry.entry for entry in operator.search_entries(satellite=204, order=order, limit=1000)] == expected
    page = deployment.open_http("auditor").get("/v1/centers/1001/entries?satellite=204&limit=1000").json()
    assert 0 < len(page["items"]) < len(entries) and page["next_cursor"] == page["items"][-1]["position"]
    assert [item["leaf"]["entry"] for item in page["items"]] == entries[::-1][: len(page["items"])]


@pytest.mark.parametrize(
    ("parameters", "change_page", "error_type", "message"),
    [
        ({"satellite": 206}, dict, ProofError, "does not match the filter"),
        ({}, lambda page: page | {"items": page["items"] * 2}, ProofError, "repeated"),
        ({}, lambda page: page | {"is_current": False}, ApiError, "cannot search"),
    ],
)
def test_raise_for_wrong_or_partial_search(operator, monkeypatch, parameters, change_page, error_type, message):
    operator.submit_entries([create_telemetry(205, b""), create_telemetry(206, b"")])
    send_request = operator._http.request

    def change_answer(method, path, params, **options):
        page = send_request(method, path, params=params | parameters, **options).json()
        return httpx.Response(200, json=change_page(page))

    monkeypatch.setattr(operator._http, "request", change_answer)
    with pytest.raises(error_type, match=message):
        list(operator.search_entries(satellite=205))
