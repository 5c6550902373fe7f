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
    first_index = submit_action(deployment)
    deployment.run_orbital("command", "cancel", burn_id, "--center", 1002)
    deployment.start_main_server()
    http = deployment.open_http("auditor")

    def get_mirrored_size() -> int:
        centers = http.get("/v1/overview").json().get("centers")
        return int(centers and centers[1]["mirror"] and centers[1]["mirror"]["mirrored_size"] or 0)

    wait_until(lambda: get_mirrored_size() == first_index + 2, 60)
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
    deployment.run_orbital("cluster", "down")
    for directory in deployment.directory.glob("cluster/validator-1001-?"):
        shutil.rmtree(directory / "data/mirror-1002")
        (directory / "losing-branch/mirror-1002").rename(directory / "data/mirror-1002")
    deployment.run_orbital("cluster", "up", "--only", "validator,gateway,emulator")
    deployment.start_main_server()
    page.sign_in(deployment)
    page.expect_text("#forks", f"A losing branch is orphaned from index {first_index}.")
    rows = [row.split()[:2] for row in page.list_texts("#forks tbody tr")]
    assert [str(first_index), str(first_index + 2)] in rows
    assert re.search(r"validators \d(, \d){2,} signed two branches", page.get_text("#forks"))

    page.expect_text(format_row_selector(burn_id), "cancel it again")
    page.expect_text(f"#summary [role=alert]:has(a[title='{burn_id}'])", "ancellation")
    assert "Cancel it again" in deployment.run_orbital("command", "status", burn_id).stdout
