"""Range reads while the server knows of a change of validators, and the center does not."""

import pytest
from conftest import CENTER, SATELLITES, run_deployment, wait_until

from orbital_ledger import create_operator_action


@pytest.fixture
def unconnected_center_deployment(tmp_path):
    """Only the second center has passes, and there is no WAN."""
    plan = "".join(
        f"a contact +{600 * slot} +{600 * slot + 480} {sender} {receiver} 2000\n"
        for slot in range(1440)
        for sender, receiver in ((CENTER + 1, SATELLITES[slot % 4]), (SATELLITES[slot % 4], CENTER + 1))
    )
    yield from run_deployment(tmp_path, center_count=2, speed=1800, plan=plan, has_wan=False)


def test_name_no_next_epoch_while_old_one_gets_entries(unconnected_center_deployment):
    deployment = unconnected_center_deployment
    operator = deployment.create_client("operator-1")
    operator.submit_entries([create_operator_action("before")])
    paths = [deployment.directory / f"validator-{CENTER}-{number}.pub" for number in range(1, 8)]
    for path in paths:
        path.write_text(deployment.run_orbital("key", "show", f"cluster/{path.stem}/secret.key").stdout)
    deployment.apply_operation("replace-validators", CENTER, *paths, options=("--center", CENTER + 1))
    http = deployment.open_http("auditor")
    wait_until(lambda: len(http.get("/v1/registry").json()["centers"][str(CENTER)]["epochs"]) == 2)
    page = http.get(f"/v1/centers/{CENTER}/batches/0:0").json()
    assert (bool(page["items"]), page["next_position"]) == (True, None)
