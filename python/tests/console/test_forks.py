"""A center that returns to old disks, while only its mirror keeps the losing branch."""

import json
import re
import shutil

from conftest import BURN, Deployment, wait_until

from .browser import Page, format_row_selector
from .test_prospects import HOUR_MS, get_time_ms


def submit_action(deployment: Deployment) -> int:
    result = deployment.run_orbital("submit", "action", "note", "--center", 1002, "--timeout", "120s", "--json")
    return int(json.loads(result.stdout)["index"])


def list_leaves(deployment: Deployment) -> list[object]:
    lines = deployment.run_orbital("log", "--center", 1002, "--json").stdout.splitlines()
    return [json.loads(line)["leaf"] for line in lines]


def test_show_losing_branch_and_its_cancellation(two_center_deployment: Deployment, page: Page) -> None:
    deployment = two_center_deployment
    execute_at_ms = get_time_ms(deployment) + 200 * HOUR_MS
    burn_id = deployment.create_client("operator-1").issue_command(
        1, BURN, execute_at_ms=execute_at_ms, valid_for_ms=201 * HOUR_MS
    )
    deployment.create_client("operator-2").approve_command(burn_id)
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    data_paths = sorted(deployment.directory.glob("cluster/*-100*/data"))
    for path in data_paths:
        shutil.copytree(path, path.with_name("snapshot"))

    deployment.run_orbital("cluster", "up", "--only", "validator,gateway,emulator")
    deployment.run_orbital("command", "cancel", burn_id, "--center", 1002)
    losing_leaves = list_leaves(deployment)
    deployment.start_main_server()
    http = deployment.open_http("auditor")

    def get_mirrored_size() -> int:
        centers = http.get("/v1/overview").json().get("centers")
        return int(centers and centers[1]["mirror"] and centers[1]["mirror"]["mirrored_size"] or 0)

    wait_until(lambda: get_mirrored_size() >= len(losing_leaves))
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    for path in data_paths:
        path.rename(path.with_name("losing-branch"))
        path.with_name("snapshot").rename(path)
    # Their certificates would expose the fork before the other branch is root-final.
    for path in deployment.directory.glob("cluster/clients/**/client-state"):
        path.unlink()

    deployment.run_orbital("cluster", "up")
    deployment.run_orbital("get", max(submit_action(deployment) for _ in range(4)), "--center", 1002, "--wait")
    pairs = enumerate(zip(losing_leaves, list_leaves(deployment), strict=False))
    first_index = next(index for index, (losing, winning) in pairs if losing != winning)
    deployment.run_orbital("cluster", "down")
    for directory in deployment.directory.glob("cluster/validator-1001-?"):
        shutil.rmtree(directory / "data/mirror-1002")
        (directory / "losing-branch/mirror-1002").rename(directory / "data/mirror-1002")
    deployment.run_orbital("cluster", "up", "--only", "validator,gateway,emulator")
    deployment.start_main_server()
    page.sign_in(deployment)
    page.expect_text("#forks", f"A losing branch is orphaned from index {first_index}.")
    assert str(first_index) in page.list_texts("#forks [data-label='From index']")
    assert re.search(r"validators \d(, \d){2,} signed two branches", page.get_text("#forks"))

    page.expect_text(format_row_selector(burn_id), "cancel it again")
    page.expect_text(f"#summary [role=alert]:has(a[title='{burn_id}'])", "ancellation")
    assert "Cancel it again" in deployment.run_orbital("command", "status", burn_id).stdout
