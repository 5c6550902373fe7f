"""A center that returns to old disks, while only its mirror keeps the losing branch."""

import json
import re
import shutil
import signal

from conftest import BURN, Deployment, wait_until

from orbital_ledger import ApiError, CommandStatus

from .browser import Page, format_row_selector
from .test_prospects import HOUR_MS, get_time_ms


def submit_action(deployment: Deployment) -> int:
    result = deployment.run_orbital("submit", "action", "note", "--center", 1002, "--timeout", "120s", "--json")
    return int(json.loads(result.stdout)["index"])


def list_leaves(deployment: Deployment) -> list[object]:
    lines = deployment.run_orbital("log", "--center", 1002, "--timeout", "120s", "--json").stdout.splitlines()
    return [json.loads(line)["leaf"] for line in lines]


def list_culprits(page: Page) -> set[str]:
    match = re.search(r"validators ([\d, ]+) signed two branches", page.get_text("#forks"))
    return set(match[1].split(", ")) if match else set()


def mirror_cancellation(deployment: Deployment, command_id: str) -> list[object]:
    """Cancel the command at center 1002 while no satellite runs, and stop the cluster. Return that center's leaves."""
    deployment.run_orbital("cluster", "up", "--only", "validator,gateway,emulator")
    deployment.run_orbital("command", "cancel", command_id, "--center", 1002, "--timeout", "120s")
    leaves = list_leaves(deployment)
    deployment.start_main_server()
    http = deployment.open_http("auditor")

    def get_mirrored_size() -> int:
        centers = http.get("/v1/overview").json().get("centers")
        return int(centers and centers[1]["mirror"] and centers[1]["mirror"]["mirrored_size"] or 0)

    wait_until(lambda: get_mirrored_size() >= len(leaves))
    # A gateway can extend the branch for as long as it runs.
    deployment.kill_nodes("gateway")
    wait_until(lambda: not deployment.list_process_ids("gateway"))
    leaves = list_leaves(deployment)
    wait_until(lambda: get_mirrored_size() >= len(leaves))
    deployment.stop_main_server()
    # `cluster down` sends SIGKILL, and a mirror stores the receipt that proves its copy only every few seconds.
    deployment.kill_nodes("validator-1001", signal.SIGTERM)
    wait_until(lambda: not deployment.list_process_ids("validator-1001"))
    deployment.run_orbital("cluster", "down")
    return leaves


def test_show_losing_branch_below_anchor_and_its_cancellation(two_center_deployment: Deployment, page: Page) -> None:
    deployment = two_center_deployment
    execute_at_ms = get_time_ms(deployment) + 200 * HOUR_MS
    # A cancellation is also logged at its command's center, which must therefore be the one that forks.
    burn_id = deployment.create_client("operator-1", center=1002).issue_command(
        1, BURN, execute_at_ms=execute_at_ms, valid_for_ms=201 * HOUR_MS
    )
    deployment.create_client("operator-2", center=1002).approve_command(burn_id)
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    # The gateways return too, since they would hold an anchor of the losing branch.
    data_paths = [
        *deployment.directory.glob("cluster/validator-1002-?/data"),
        *deployment.directory.glob("cluster/gateway-*/data"),
    ]
    for path in data_paths:
        shutil.copytree(path, path.with_name("snapshot"))
    losing_leaves = mirror_cancellation(deployment, burn_id)
    for path in data_paths:
        shutil.rmtree(path)
        path.with_name("snapshot").rename(path)
    # Their certificates would expose the fork before the other branch is root-final, and so would the mirror.
    for path in deployment.directory.glob("cluster/clients/**/client-state"):
        path.unlink()

    deployment.run_orbital("cluster", "up", "--only", "validator-1002,gateway,satellite,emulator")
    last_index = max(submit_action(deployment) for _ in range(4))
    deployment.run_orbital("get", last_index, "--center", 1002, "--timeout", "120s", "--wait")
    pairs = enumerate(zip(losing_leaves, list_leaves(deployment), strict=False))
    first_index = next(index for index, (losing, winning) in pairs if losing != winning)
    deployment.run_orbital("cluster", "down")

    deployment.run_orbital("cluster", "up", "--only", "validator,gateway,emulator")
    deployment.start_main_server()
    page.sign_in(deployment)
    page.expect_text("#forks", f"A losing branch is orphaned from index {first_index}.")
    assert str(first_index) in page.list_texts("#forks [data-label='From index']")
    page.wait_until(lambda: len(list_culprits(page)) >= 3, "three culprits")
    culprits = list_culprits(page)
    page.expect_text(format_row_selector(burn_id), "cancel it again")
    page.expect_text(f"#summary [role=alert]:has(a[title='{burn_id}'])", "ancellation")
    wait_until(
        lambda: (
            "Cancel it again"
            in deployment.run_orbital("command", "status", burn_id, "--timeout", "3s", check=False).stdout
        )
    )

    # Another entry has the position of the orphaned cancellation.
    cancellation_id = (
        deployment.open_http("auditor").get(f"/v1/centers/1001/commands/{burn_id}").json()["cancellations"][0]["id"]
    )

    def read_cancellation() -> CommandStatus | None:
        try:
            return deployment.create_client("operator-1").get_command(cancellation_id)
        except ApiError:
            return None

    assert wait_until(read_cancellation).command.status == "orphaned"

    # A restarted server has no evidence once the root has ruled.
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    deployment.run_orbital("cluster", "up")
    deployment.start_main_server()
    page.sign_in(deployment)
    for expected in ("has closed the epoch", f"A losing branch is orphaned from index {first_index}."):
        page.expect_text("#forks", expected)
    page.wait_until(lambda: list_culprits(page) >= culprits, f"culprits {culprits}")
    branches = zip(
        *(page.list_texts(f"#forks [data-label='{label}']") for label in ("From index", "Size")), strict=True
    )
    assert (str(first_index), str(len(losing_leaves))) in branches
