"""After crashes and a fork, a server's index gives the same answers as one that is built from the log."""

import itertools
import json
import shutil
from typing import Any

import pytest
from conftest import Deployment, wait_until

from orbital_ledger import create_telemetry

# Together they exceed one block of the index, the unit in which it is saved.
SUBMISSION_COUNT = 66
SUBMISSION_SIZE = 4000
WINNING_DIGEST = "ab" * 32
LOSING_ENTRY = create_telemetry(1, b"losing branch")
FILTERS = ("limit=1", "satellite=1", "satellite=2", f"packet_digest={WINNING_DIGEST}")


def list_answers(deployment: Deployment, stopped_sizes: range = range(0)) -> list[list[tuple[str, str]]]:
    """Return the first page of matches for each filter and order.

    It waits until the index is current, or has one of `stopped_sizes`: that of a stopped center is never current.
    """
    http = deployment.open_http("auditor")

    def get_page(query: str) -> Any:
        page = http.get(f"/v1/centers/1001/entries?kind=telemetry&{query}").json()
        if "items" not in page:
            return None
        return page if page["is_current"] or int(page["indexed_until"].removeprefix("0:")) in stopped_sizes else None

    answers = []
    for query in map("&".join, itertools.product(FILTERS, ("order=ascending", "order=descending"))):
        items = wait_until(lambda query=query: get_page(query))["items"]
        answers.append([(item["position"], item["leaf_hash"]) for item in items])
    return answers


@pytest.mark.parametrize("keeps_certificates", [False, True])
def test_answer_like_new_server_after_crashes_and_fork(
    private_deployment: Deployment, keeps_certificates: bool
) -> None:
    deployment = private_deployment
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    data_paths = list(deployment.directory.glob("cluster/validator-*/data"))
    for path in data_paths:
        shutil.copytree(path, path.with_name("snapshot"))
    deployment.run_orbital("cluster", "up", "--only", "validator")
    for number in (1, 2):
        deployment.start_main_server()
        client = deployment.create_client("operator-1")
        for _ in range(SUBMISSION_COUNT // 2):
            client.submit_entries([LOSING_ENTRY] * SUBMISSION_SIZE)
        deployment.kill_nodes(f"validator-1001-{number}")
        assert list_answers(deployment)[0]
        deployment.stop_main_server()

    deployment.run_orbital("cluster", "down")
    for path in data_paths:
        shutil.rmtree(path)
        path.with_name("snapshot").rename(path)
    (search_directory,) = deployment.directory.glob("cluster/clients/**/search")
    if not keeps_certificates:
        search_directory.with_name("client-state").unlink(missing_ok=True)
    deployment.run_orbital("cluster", "up")
    telemetry = ("telemetry", "--satellite", 2, "--digest", WINNING_DIGEST)
    result = deployment.run_orbital("submit", *telemetry, "--as", "submitter-1", "--timeout", "120s", "--json")
    winning_index = json.loads(result.stdout)["index"]
    deployment.run_orbital("get", winning_index, "--as", "submitter-1", "--wait")
    # The server reports its certificate of the lost branch, which stops the center.
    stopped_sizes = range(winning_index + 1, SUBMISSION_SIZE) if keeps_certificates else range(0)

    deployment.start_main_server()
    answers = list_answers(deployment, stopped_sizes)
    deployment.stop_main_server()
    shutil.rmtree(search_directory)
    deployment.start_main_server()
    expected = list_answers(deployment, stopped_sizes)
    assert [len(matches) for matches in expected] == [1, 1, 0, 0, 1, 1, 1, 1]
    assert answers == expected
