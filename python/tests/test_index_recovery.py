"""After crashes and a fork, a server's index gives the same answers as one that is built from the log."""

import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from conftest import Deployment, wait_until

from orbital_ledger import create_telemetry

# Together they exceed one block of the index, the unit in which it is saved.
SUBMISSION_COUNT = 66
SUBMISSION_SIZE = 4000
WINNING_DIGEST = "ab" * 32
LOSING_ENTRY = create_telemetry(1, b"losing branch")
FILTERS = ("limit=1", "satellite=1", "satellite=2", f"packet_digest={WINNING_DIGEST}")
PATHS = [
    f"/v1/centers/1001/entries?kind=telemetry&{query}&order={order}"
    for query, order in itertools.product(FILTERS, ("ascending", "descending"))
]
MATCH_COUNTS = [1, 1, 0, 0, 1, 1, 1, 1]


def list_answers(deployment: Deployment) -> list[list[tuple[str, str]]]:
    """Return the first page of matches for each filter and order."""
    http = deployment.open_http("auditor")

    def get_page(path: str) -> Any:
        page = http.get(path).json()
        return page if page.get("is_current") else None

    answers = []
    for path in PATHS:
        items = wait_until(lambda path=path: get_page(path))["items"]
        answers.append([(item["position"], item["leaf_hash"]) for item in items])
    return answers


def replace_indexed_branch(deployment: Deployment) -> str:
    """Index one branch, stop the server, and make another branch root-final. Return the position of its entry."""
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
    deployment.run_orbital("cluster", "up")
    telemetry = ("telemetry", "--satellite", 2, "--digest", WINNING_DIGEST)
    result = deployment.run_orbital("submit", *telemetry, "--as", "submitter-1", "--timeout", "120s", "--json")
    index = json.loads(result.stdout)["index"]
    deployment.run_orbital("get", index, "--as", "submitter-1", "--wait")
    return f"0:{index}"


def test_answer_like_new_server_after_crashes_and_fork(private_deployment: Deployment) -> None:
    deployment = private_deployment
    replace_indexed_branch(deployment)
    (search_directory,) = deployment.directory.glob("cluster/clients/**/search")
    search_directory.with_name("client-state").unlink(missing_ok=True)

    deployment.start_main_server()
    answers = list_answers(deployment)
    deployment.stop_main_server()
    shutil.rmtree(search_directory)
    deployment.start_main_server()
    expected = list_answers(deployment)
    assert [len(matches) for matches in expected] == MATCH_COUNTS
    assert answers == expected


def test_give_no_false_page_while_saved_certificate_stops_center(private_deployment: Deployment) -> None:
    """The server reports its certificate of the lost branch. That stops the center, and then no index is current."""
    deployment = private_deployment
    position = replace_indexed_branch(deployment)
    deployment.start_main_server()
    http = deployment.open_http("auditor")

    def check_pages() -> bool:
        """Return whether every page is current."""
        with ThreadPoolExecutor(len(PATHS)) as pool:
            pages = [response.json() for response in pool.map(http.get, PATHS)]
        for page, match_count in zip(pages, MATCH_COUNTS, strict=True):
            assert "items" in page or page["code"] in ("retry", "unavailable"), page
            positions = [item["position"] for item in page.get("items", [])]
            assert positions == [position] * match_count or not (positions or page.get("is_current")), page
        return all(page.get("is_current") for page in pages)

    wait_until(lambda: check_pages() or "cannot acknowledge" in http.get("/health").text)
    assert check_pages() or "cannot acknowledge" in http.get("/health").text
