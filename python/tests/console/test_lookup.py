"""Lookups of entries."""

from conftest import BURN, CAMPAIGN_PATH, Deployment

from orbital_ledger import Client, create_operator_action, create_telemetry

from .browser import Page, format_row_selector

# Delays the responses for one path until `releaseResponses()`, even if the page aborts their requests.
DELAY_RESPONSES = """
    const [path, sendRequest] = [arguments[0], window.fetch];
    const release = new Promise((resolve) => (window.releaseResponses = resolve));
    window.fetch = async (url, options) => {
        if (!url.endsWith(path)) return sendRequest(url, options);
        const response = await sendRequest(url, { ...options, signal: null });
        window.isResponseDelayed = true;
        return release.then(() => response);
    };
"""


def test_page_through_matches_of_all_centers(offline_deployment, page):
    first, second = (offline_deployment.create_client("operator-1", center=center) for center in (1001, 1002))
    entries = [first.submit_entries([create_telemetry(1, b"repeated")]) for _ in range(13)]
    page.sign_in(offline_deployment)
    page.submit_text("query", entries[0].entry["digest"].upper())
    page.expect_text("#lookup-1001", "Older matches follow")
    position_selector = "#lookup-1001 dl > :first-child dd"
    positions = page.list_texts(position_selector)
    page.click_button("Older", "#lookup-1001")
    page.expect_text("#lookup-1001", "Matches on page 2: 3")
    assert positions + page.list_texts(position_selector) == [str(entry.position) for entry in reversed(entries)]
    assert "Older matches follow" not in page.get_text("#lookup-1001")
    page.expect_text("#lookup-1002", "No entry has this packet digest")
    position = second.submit_entries([create_telemetry(1, b"repeated")]).position
    page.expect_text("#lookup-1002 dl > :first-child dd", str(position))


def test_show_newest_lookup_as_text_despite_slower_earlier_one(deployment, operator, page):
    earlier, later = (
        operator.submit_entries([create_operator_action(text)]) for text in ("earlier", "<b>Δv</b>\u202e")
    )
    page.sign_in(deployment)
    page.run_script(DELAY_RESPONSES, f"/{earlier.position}")
    page.submit_text("query", str(earlier.position))
    page.wait_until(lambda: page.run_script("return window.isResponseDelayed"))
    page.submit_text("query", str(later.position))
    page.expect_text("#lookup .age", "0 s old")
    page.run_script("window.releaseResponses()")
    page.wait_until(lambda: page.get_text("#lookup .age") != "0 s old")
    assert page.list_texts("#lookup pre") == ["<b>Δv</b>\\u{202e}"]
    page.submit_text("query", "<b>1</b>")
    page.expect_text("#lookup", "Expected EPOCH:INDEX")


def test_look_up_identifiers_as_they_are_shown(deployment: Deployment, operator: Client, page: Page) -> None:
    campaign_id = operator.issue_campaign(CAMPAIGN_PATH)
    command_id = operator.issue_command(1, BURN)
    operator.submit_entries([create_operator_action("filler")] * 1000)
    entry = operator.submit_entries([create_operator_action("found by index")])
    page.sign_in(deployment)
    page.submit_text("query", page.find_element(f"{format_row_selector(command_id)} a").text)
    page.expect_text("#lookup-command", command_id)
    page.submit_text("query", campaign_id[:12])
    page.expect_text("#lookup-command q", "orbit-raise")
    page.submit_text("query", f"{entry.position.entry_index:,}")
    page.expect_text("#lookup-1001 pre", "found by index")
    page.submit_text("query", "123456789012")
    page.expect_text("#lookup-command", "No command's identifier starts")
    page.expect_text("#lookup-1001", "No entry has this position")
