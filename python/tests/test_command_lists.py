"""Pages of commands, cancellation requests and history proofs through the HTTP API."""

import json

import pytest
from conftest import BURN, CENTER, HOUSEKEEPING, wait_until

from orbital_ledger import ApiError


def list_ids(http, path, **parameters):
    """Follow every page of size 2."""
    ids, cursor = [], {}
    while cursor is not None:
        page = http.get(path, params=parameters | cursor | {"limit": 2}).json()
        assert page["is_complete"] and page["unread_logs"] == [] and len(page["items"]) <= 2
        ids += [item["id"] for item in page["items"]]
        cursor = page["next_cursor"] and {"cursor": page["next_cursor"]}
    assert page["total_count"] == len(ids)
    return ids


@pytest.mark.parametrize("path", ["/v1/commands", f"/v1/centers/{CENTER}/commands"])
def test_list_each_matching_command_once(deployment, operator, path):
    http, approver = deployment.open_http("auditor"), deployment.create_client("operator-2")
    burns = [operator.issue_command(2, BURN) for _ in range(5)]
    routine = operator.issue_command(1, HOUSEKEEPING)
    approver.approve_command(burns[0])
    cancellation = operator.cancel_command(burns[1])
    with pytest.raises(ApiError, match="cancellation-requested"):
        approver.approve_command(burns[1])
    first, cancelled = (http.get(f"/v1/centers/{CENTER}/commands/{burn}").json() for burn in burns[:2])
    assert [request["id"] for request in cancelled["cancellations"]] == [cancellation]

    for parameters, expected in [
        ({"kind": "command", "center": CENTER}, [*burns, routine, cancellation]),
        ({"class": "hazardous"}, burns),
        ({"stage": "awaiting-approval,orphaned", "is_terminal": False}, burns[2:]),
        ({"stage": "awaiting-approval", "is_terminal": True}, []),
        ({"satellite": 1}, [routine]),
    ]:
        parameters["from_ms"] = first["issued_at_ms"]
        assert list_ids(http, path, order="ascending", **parameters) == expected
        assert list_ids(http, path, **parameters) == expected[::-1]


@pytest.mark.parametrize(
    ("path", "status_code", "text"),
    [
        (f"centers/{CENTER}/commands?kind=telemetry", 400, "kind"),
        (f"centers/{CENTER}/commands?center=1002", 400, "contradicts"),
        ("commands?stage=done", 400, "not a stage"),
        ("commands?cursor=0:1", 400, "cursor"),
        ("commands?limit=0", 400, "limit"),
        ("commands?center=1002", 404, "1002"),
        ("satellites/99/history", 400, "never been in the fleet"),
        ("satellites/1/history?from_ms=2&to_ms=1", 400, "is empty"),
    ],
)
def test_name_cause_of_bad_query(deployment, path, status_code, text):
    response = deployment.open_http("auditor").get(f"/v1/{path}")
    assert response.status_code == status_code and text in response.json()["message"], response.text


def test_serve_history_that_verifies_offline(deployment, operator):
    http = deployment.open_http("auditor")
    earlier = operator.issue_command(3, HOUSEKEEPING)
    outcomes = wait_until(lambda: http.get(f"/v1/centers/{CENTER}/commands/{earlier}").json()["outcomes"])
    command_id = operator.issue_command(3, HOUSEKEEPING)

    def fetch_complete_history():
        response = http.get("/v1/satellites/3/history", params={"from_ms": outcomes[-1]["time"] + 1})
        summary = response.json()["summary"]
        return summary["is_complete"] and command_id in [item["id"] for item in summary["commands"]] and response.text

    (deployment.directory / "history.json").write_text(wait_until(fetch_complete_history))
    output = deployment.run_orbital("verify", "history.json", "--genesis", "cluster/genesis.json").stdout
    assert output.startswith("complete") and command_id in output
    # Only the satellite's clock dates the earlier run. A head that is delayed at this speed leaves that clock unconfirmed.
    summary = json.loads((deployment.directory / "history.json").read_text())["summary"]
    runs = summary["commands"] + summary.get("adjacent_runs", [])
    assert [run["id"] for run in runs if run["time_ms"] >= summary["from_ms"]] == [command_id]
    assert earlier in [run["id"] for run in runs]
