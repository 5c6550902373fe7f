"""Conflicts, consent and attachments through Python, HTTP and the console."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BURN, Deployment

from orbital_ledger import ApiError, Client

from .browser import Page
from .test_signing import start_review

CDM = b"""<cdm id="CCSDS_CDM_VERS" version="1.0"><TCA>2031-05-04T12:00:00</TCA>
<MISS_DISTANCE units="m">55</MISS_DISTANCE><OBJECT_NAME>&lt;b&gt;A</OBJECT_NAME><OBJECT_NAME>B</OBJECT_NAME></cdm>"""


def test_approve_conflict_with_consent(deployment: Deployment, operator: Client, page: Page, tmp_path: Path) -> None:
    satellite = 2 if page.driver.name == "firefox" else 1
    later = {"execute_at_ms": operator.get_overview()["time_ms"] + 9 * 86_400_000, "valid_for_ms": 10 * 86_400_000}
    (tmp_path / "warning.xml").write_bytes(CDM)
    with deployment.create_client("operator-2") as approver:
        first = operator.issue_command(satellite, BURN, **later)
        approver.approve_command(first)
        assert operator.preview_command(satellite, BURN, **later).report["conflicts"] == [first]
        second = operator.issue_command(satellite, BURN, attachments=[tmp_path / "warning.xml"], **later)
        status = approver.get_command(second)
        assert (status.conflicts, status.attachments[0]["conjunction"]["miss_distance_m"]) == ([first], 55)
        assert approver.get_attachment(status.order["attachments"][0]["digest"]) == CDM
        signed = status.command.entry
        for path in (f"commands/{second}/approvals", "commands", "entries"):
            with pytest.raises(ApiError, match=f"conflict: .*{first}"):
                approver._submit_command(path, signed["order"], signed["signatures"])
        start_review(page, deployment, "operator-2", second, "Approve despite conflicts")
        page.expect_text("#conflicts", first[:12])
        page.expect_text("#attachments", 'miss distance 55 m, between "<b>A"')
        signer = page.pair_signer(deployment, "operator-2")
        page.click_button("Sign", "#review")
        terminal_text = signer.answer_prompt()
        assert f"CONFLICT   {first}" in terminal_text and "miss distance 55 m" in terminal_text
        assert page.find_element("#actions [role=status] a").get_attribute("title") == second
        third = operator.issue_command(satellite, BURN, **later)
        approver.approve_command(third, allow_conflicts=True)
        assert sorted(operator.get_command(first).conflicts) == sorted([second, third])


def test_approve_at_most_one_of_two_simultaneous_burns(two_center_deployment: Deployment) -> None:
    deployment = two_center_deployment
    operator = deployment.create_client("operator-1")
    approvers = [deployment.create_client("operator-2", center=center) for center in (1001, 1002)]
    for day in (5, 7, 9):
        start_ms = operator.get_overview()["time_ms"] + day * 86_400_000
        burns = [
            operator.issue_command(1, BURN, execute_at_ms=start_ms, valid_for_ms=10 * 86_400_000) for _ in range(2)
        ]
        with ThreadPoolExecutor() as executor:
            approvals = [executor.submit(Client.approve_command, *pair) for pair in zip(approvers, burns, strict=True)]
        errors = [error for approval in approvals if (error := approval.exception())]
        assert errors and all("conflict" in str(error) for error in errors), errors
