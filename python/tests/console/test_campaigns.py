"""The review and approval of a campaign."""

from conftest import CAMPAIGN_PATH

from .test_signing import REPLACE_IN_RESPONSES, sign_draft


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
    assert [len(page.list_texts(f"#campaign {selector}")) for selector in ("article", "tbody tr")] == [3, 12]
    page.click_button("Approve campaign", "#actions")
    assert sign_draft(page, deployment, "operator-2") == campaign_id
    page.expect_text("#campaign", "12 executed")
