"""Names in place of numbers on the command line, over HTTP and in Python."""

import json

import httpx
import pytest
from conftest import HOUSEKEEPING, Deployment

from orbital_ledger import ApiError


def test_accept_names_of_satellites_centers_and_principals(deployment: Deployment) -> None:
    directory = deployment.directory
    (directory / "names.csv").write_text("node,name\n2,FLOCK 3P-1\n3,Dove\n1001,Svalbard\n")
    names = ("--names", "names.csv")

    def run_json(*arguments: object) -> dict:
        return json.loads(deployment.run_orbital(*arguments, "--json", *names).stdout)

    logged = run_json("submit", "record", "--satellite", "flock_3p_1", "1810c000000001", "--center", "Svalbard")
    text = deployment.run_orbital(*names, "get", logged["index"], "--center", "svalbard").stdout
    assert '"satellite":2' in text
    assert "by client 1 (operator-1)" in text
    run_json("command", "history", "--satellite", "Dove")

    (directory / "named.csv").write_text('satellites,packet\n"FLOCK 3P-1, 3-4",1900c000000001\n')
    commands = run_json("campaign", "issue", "named.csv", "--dry-run")["commands"]
    assert [command["command"]["order"]["satellite"] for command in commands] == [2, 3, 4]

    draft = ("governance", "draft", "named.json", "--void-commands")
    deployment.run_orbital(*draft, "limit-principal", "operator-2", "--satellites", "Dove,4", *names)
    operation = json.loads((directory / "named.json").read_text())
    assert '"satellites": [3, 4]' in json.dumps(operation)

    for arguments, expected in [
        (("command", "history", "--satellite", "Svalbard"), "expected a satellite"),
        (("command", "history", "--satellite", "Hawk"), "neither a node number nor a known name"),
        ((*draft, "revoke-principal", "nobody"), "principal nobody does not exist"),
    ]:
        assert expected in deployment.run_orbital(*arguments, *names, check=False).stderr


def test_resolve_names_on_the_server(deployment: Deployment) -> None:
    # Satellite 4 has the number of satellite 1 as its catalog number.
    (deployment.directory / "served.csv").write_text("node,name\n2,SL-16 R/B\n3,25544\n4,1\n1001,Svalbard\n")
    deployment.stop_main_server()
    deployment.start_main_server("--names", "served.csv")
    client = deployment.create_client("operator-1", center="svalbard")
    command_id = client.issue_command("SL-16 R/B", HOUSEKEEPING)
    assert (client.center, client.get_command(command_id).order["satellite"]) == (1001, 2)
    assert next(client.search_entries(kind="command", satellite="sl 16 r/b")).entry["order"]["satellite"] == 2
    with pytest.raises(ApiError, match="`Hawk` is neither"):
        client.issue_command("Hawk", HOUSEKEEPING)

    http = deployment.open_http("auditor")
    for name, satellite in [("25544", 3), ("1", 1)]:
        assert http.get(f"/v1/satellites/{name}/history").json()["summary"]["satellite"] == satellite
    items = http.get("/v1/centers/Svalbard/commands", params={"satellite": "SL-16 R/B"}).json()["items"]
    assert command_id in [item["id"] for item in items]
    assert http.get("/v1/centers/Oslo/entries").status_code == 400
    assert httpx.get(f"{deployment.url}/v1/centers/Oslo/entries").status_code == 401
