"""Replacements and alternatives through Python, HTTP and the console."""

import pytest
from conftest import BURN, Deployment, wait_until

from orbital_ledger import ApiError, Client

from .browser import Page
from .test_signing import sign_draft, start_review


def test_replace_default_and_select_alternative(deployment: Deployment, operator: Client, page: Page) -> None:
    satellite = 2 if page.driver.name == "firefox" else 1
    now_ms = operator.get_overview()["time_ms"]
    later = {"execute_at_ms": now_ms + 9 * 86_400_000, "valid_for_ms": 10 * 86_400_000}
    with deployment.create_client("operator-2") as approver:
        original = operator.issue_command(satellite, BURN, **later)
        approver.approve_command(original)
        alternative = operator.issue_command(satellite, BURN, alternative_to=original, valid_for_ms=10 * 86_400_000)
        approver.approve_command(alternative)
        with pytest.raises(ApiError, match="not selected"):
            operator.issue_command(satellite, BURN, replaces=alternative)
        replacement = operator.issue_command(satellite, BURN, replaces=original, **later)
        start_review(page, deployment, "operator-2", replacement, "Approve")
        page.expect_text(".order", f"Replaces\n{original[:12]}")
        sign_draft(page, deployment, "operator-2")
        wait_until(lambda: operator.get_command(original).outcome == "replaced")
        start_review(page, deployment, "operator-1", alternative, "Select this command")
        selection = sign_draft(page, deployment, "operator-1")
        assert approver.select_command(alternative) == selection
    page.expect_text("#stage .status", "executed")
    page.expect_text("#group", "replacement")
    wait_until(lambda: operator.get_command(replacement).outcome == "replaced")
    roles = [order["role"] for order in operator.get_command(alternative).group["orders"]]
    assert roles == ["original", "alternative", "replacement", "selection"]
