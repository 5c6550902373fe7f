"""A rollout in stages and the installed images on real processes, through every interface."""

import hashlib
import json
from typing import Any

import pytest
from conftest import Deployment, wait_until

from orbital_ledger import Client

from .browser import Page, start_chromium
from .test_signing import sign_draft

HEADER = 'name = "rollout"\nstages = [1, "2-3", "rest"]\nvalid_for = "200h"\n'
LOAD = '[[step]]\nimage = "image.bin"\n'
IMAGE = b"second version"
DIGEST = hashlib.sha256(IMAGE).hexdigest()


def run_json(deployment: Deployment, *arguments: str) -> Any:
    return json.loads(deployment.run_orbital(*arguments, "--json").stdout)


def is_waiting(report: dict[str, Any]) -> bool:
    return report["stage"] == "accepted" and not report["explanation"]["is_run_unknown"]


def prove_load(deployment: Deployment, satellite: int) -> bool:
    deployment.run_orbital("command", "history", "--satellite", satellite, "--proof", "history.json", check=False)
    result = deployment.run_orbital("verify", "history.json", "--genesis", "cluster/genesis.json", check=False)
    return result.returncode == 0 and DIGEST in result.stdout


@pytest.mark.parametrize("page", [start_chromium], ids=["chromium"], indirect=True)
def test_stop_one_rollout_and_run_another_in_order(deployment: Deployment, operator: Client, page: Page) -> None:
    (deployment.directory / "image.bin").write_bytes(IMAGE)
    path = deployment.directory / "rollout.toml"
    path.write_text(f'{HEADER}{LOAD}satellites = [1, 2, 4]\n{LOAD}satellites = [3]\nexecute_at = "+190h"\n')
    stopped = run_json(deployment, "campaign", "issue", str(path))
    _, second_id, timed_id, last_id = [command["id"] for command in stopped["commands"]]
    run_json(deployment, "campaign", "approve", stopped["id"], "--as", "operator-2")
    run_json(deployment, "command", "status", second_id, "--wait")
    with deployment.open_http("auditor") as http:
        wait_until(lambda: is_waiting(http.get(f"/v1/commands/{last_id}").json()))
    wait_until(lambda: is_waiting(run_json(deployment, "command", "status", last_id)))
    operator.cancel_command(timed_id)
    result = deployment.run_orbital("campaign", "status", stopped["id"], "--wait", check=False)
    assert result.returncode != 0 and "ended as 1 cancelled, 2 executed, 1 predecessor-failed" in result.stderr

    expected = [{"digest": DIGEST, "size": len(IMAGE)}] * 2 + [None] * 2
    assert [item["image"] for item in run_json(deployment, "command", "images")] == expected
    wait_until(lambda: [item["image"] for item in operator.list_installed_images()["items"]] == expected)
    page.sign_in(deployment, "operator-2")
    page.expect_text("#images tr:nth-child(2) [data-label=Image]", DIGEST)
    page.expect_text("#images tr:nth-child(4) [data-label=Image]", "unknown")

    path.write_text(HEADER + LOAD)
    campaign_id = operator.issue_campaign(path)
    review = deployment.run_orbital("campaign", "status", campaign_id).stdout
    assert "requires   the success of #2 on satellite 2, #3 on satellite 3" in review
    page.find_element(f"#campaigns a[title='{campaign_id}']").click()
    page.expect_text("#campaign tr:nth-child(4) [data-label=Requires]", "on satellite 3")
    page.click_button("Approve campaign", "#actions")
    sign_draft(page, deployment, "operator-2")
    commands = run_json(deployment, "campaign", "status", campaign_id, "--wait")["commands"]
    times = [command["outcomes"][-1]["time"] for command in commands]
    assert times[0] < min(times[1:3]) and max(times[1:3]) < times[3]
    wait_until(lambda: prove_load(deployment, 4))
