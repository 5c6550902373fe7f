"""The console shows which command of a group will run, and by when a selection is due."""

import pytest
from conftest import BURN, run_deployment, wait_until

from .test_signing import start_review

HOUR_MS = 3_600_000


@pytest.fixture
def real_time_deployment(tmp_path):
    yield from run_deployment(tmp_path, speed=1)


def test_show_deadline_and_burn_of_selection_and_that_default_will_run(real_time_deployment, page):
    deployment = real_time_deployment
    operator, approver = (deployment.create_client(name) for name in ("operator-1", "operator-2"))
    default = operator.issue_command(1, BURN, execute_at_ms=4 * HOUR_MS)
    approver.approve_command(default)
    # The image needs ten passes, or over six hours.
    alternative = operator.issue_software_load(1, bytes(8_000_000), alternative_to=default, execute_at_ms=30 * HOUR_MS)
    approver.approve_command(alternative)
    selection = operator.select_command(alternative)
    assert operator.get_command(selection).explanation["decision_deadline_ms"] == 4 * HOUR_MS

    start_review(page, deployment, "operator-2", selection, "Approve")
    page.expect_text(".order", "software-load of")
    page.expect_text("#review", "It must be on board and ready by")
    signer = page.pair_signer(deployment, "operator-2")
    page.click_button("Sign", "#review")
    terminal_text = signer.answer_prompt()
    assert "software-load of 8000000 bytes" in terminal_text and "It must be on board and ready by" in terminal_text
    wait_until(lambda: operator.get_command(default).explanation["is_decision_late"])
    page.open_command(default)
    page.expect_text("#stage", "will run")
    page.expect_text("body", "A replacement, selection or cancellation may arrive too late")
