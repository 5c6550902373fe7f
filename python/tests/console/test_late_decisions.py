"""The console shows which command of a group will run, and by when a selection is due."""

import pytest
from conftest import BURN, CENTER, SATELLITES, run_deployment, wait_until

from .test_signing import start_review

HOUR_MS = 3_600_000


@pytest.fixture
def distant_pass_deployment(tmp_path):
    """Mission time is wall time, and the first pass is after 20 hours."""
    plan = "".join(
        f"a contact +{600 * slot} +{600 * slot + 480} {sender} {receiver} 2000\n"
        for slot in range(120, 1440)
        for sender, receiver in ((CENTER, SATELLITES[slot % 4]), (SATELLITES[slot % 4], CENTER))
    )
    yield from run_deployment(tmp_path, speed=1, plan=plan)


def test_show_deadline_and_burn_of_selection_and_that_default_will_run(distant_pass_deployment, page):
    deployment = distant_pass_deployment
    operator, approver = (deployment.create_client(name) for name in ("operator-1", "operator-2"))
    default = operator.issue_command(1, BURN, execute_at_ms=9 * HOUR_MS)
    approver.approve_command(default)
    alternative = operator.issue_command(1, BURN[:-1] + b"\x77", alternative_to=default, execute_at_ms=30 * HOUR_MS)
    approver.approve_command(alternative)
    selection = operator.select_command(alternative)
    assert operator.get_command(selection).explanation["decision_deadline_ms"] == 9 * HOUR_MS

    start_review(page, deployment, "operator-2", selection, "Approve")
    page.expect_text(".order", (BURN[:-1] + b"\x77").hex())
    page.expect_text("#review", "It must be on board and ready by")
    approver.select_command(alternative)
    wait_until(lambda: operator.get_command(default).explanation["is_decision_late"])
    page.open_command(default)
    page.expect_text("#stage", "will run")
    page.expect_text("body", "A replacement, selection or cancellation may arrive too late")
