"""The review, approval and cancellation of a campaign."""

from conftest import CAMPAIGN_PATH, Deployment

from orbital_ledger import Client

from .browser import Page
from .test_signing import REPLACE_IN_RESPONSES, request_cancellation, sign_draft


def test_approve_campaign_only_as_it_was_issued(deployment, operator, page, tmp_path):
    path = tmp_path / "campaign.toml"
    path.write_text(CAMPAIGN_PATH.read_text().replace("Drag", r"<b>\u202eDrag"))
    campaign_id = operator.issue_campaign(path)
    page.sign_in(deployment, "operator-2")
    burn_hex = operator.get_campaign(campaign_id).commands[5].report["order_hex"]
    page.run_script(REPLACE_IN_RESPONSES, [burn_hex, f"{burn_hex[:-1]}2"])
    page.find_element(f"#campaigns a[title='{campaign_id}']").click()
    page.expect_text("#campaign", "not those of this campaign")
    assert page.list_texts("#actions button") == []

    page.run_script("window.replacement = ['', '']")
    for expected in ("burn(delta_v = 0.25 m/s, direction = PROGRADE)", r"<b>\u{202e}Drag", "12 awaiting-approval"):
        page.expect_text("#campaign", expected)
    assert [len(page.list_texts(f"#campaign {selector}")) for selector in ("table", "tbody tr")] == [1, 12]
    page.click_button("Approve campaign", "#actions")
    assert sign_draft(page, deployment, "operator-2") == campaign_id
    page.expect_text("#campaign", "12 executed")


def test_show_differing_burns_in_one_table_and_cancel_them(
    deployment: Deployment, operator: Client, page: Page
) -> None:
    steps = (
        f'[[step]]\nsatellites = [{number}]\ncommand = "burn"\nexecute_at = "+{40 + number}h"\n'
        f'arguments = {{ delta_v = {number}.25, direction = "PROGRADE" }}\n'
        for number in range(1, 5)
    )
    path = deployment.directory / "phasing.toml"
    path.write_text('name = "phasing"\nreason = "Spread the plane"\n' + "".join(steps))
    campaign_id = operator.issue_campaign(path)
    command_id = operator.get_campaign(campaign_id).commands[1].report["id"]
    request_cancellation(deployment, command_id)
    page.sign_in(deployment, "operator-2")
    page.expect_text(f"#campaigns tr:has(a[title='{campaign_id}'])", "cancellation requested for 1")
    page.find_element(f"#campaigns a[title='{campaign_id}']").click()
    page.expect_text("#campaign tr:nth-child(2) [data-label=Stage]", "cancellation requested")
    assert len(page.list_texts("#campaign table")) == page.get_text("#campaign").count("Spread the plane") == 1
    for column in ("Action", "Execution"):
        assert len(set(page.list_texts(f"#campaign [data-label={column}]"))) == 4
    page.click_button("Approve campaign", "#actions")
    page.expect_text("#review [role=alert]", f"operator-2 asked to cancel command {command_id[:12]}")
    sign_draft(page, deployment, "operator-2")
    page.expect_text("#campaign", "4 accepted")
    page.click_button("Cancel campaign", "#actions")
    page.expect_text("#review", "Your signature cancels 4 of the 4 commands")
    sign_draft(page, deployment, "operator-2")
    page.expect_text("#campaign", "4 cancelled")
