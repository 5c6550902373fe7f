"""Names in place of numbers on the command line."""

import json

from conftest import Deployment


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
