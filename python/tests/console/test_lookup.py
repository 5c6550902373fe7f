"""Lookups of entries."""

import json
import shutil

from conftest import BURN, CAMPAIGN_PATH, Deployment, wait_until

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


def test_show_incomplete_search_of_center_on_old_disks(two_center_deployment, page):
    deployment = two_center_deployment
    directories = list(deployment.directory.glob("cluster/validator-1001-?"))
    deployment.run_orbital("cluster", "down")
    for directory in directories:
        shutil.copytree(directory / "data", directory / "old-data")
    deployment.run_orbital("cluster", "up")
    deployment.stop_main_server()
    digest = "ab" * 32
    submitted = deployment.run_orbital(
        "submit", "telemetry", "--satellite", 1, "--digest", digest, "--timeout", "120s", "--json"
    )
    deployment.run_orbital("get", json.loads(submitted.stdout)["index"], "--wait")
    deployment.run_orbital("cluster", "down")
    for directory in directories:
        shutil.rmtree(directory / "data")
        (directory / "old-data").rename(directory / "data")
    deployment.run_orbital("cluster", "up")
    deployment.start_main_server()
    page.sign_in(deployment)
    page.submit_text("query", "cd" * 32)
    page.expect_text("#lookup-1002", "No entry has this packet digest")
    page.expect_text("#lookup-1001", "Incomplete")


def test_find_and_follow_entries_of_removed_center(three_center_deployment, page):
    deployment = three_center_deployment
    entry = deployment.create_client("operator-1", center=1003).submit_entries([create_telemetry(1, b"retired")])
    deployment.apply_operation("retire-center", 1003)
    wait_until(lambda: deployment.run_orbital("cluster", "remove", 1003, check=False).returncode == 0)
    deployment.stop_main_server()
    deployment.start_main_server()
    page.sign_in(deployment)
    page.submit_text("query", entry.entry["digest"])
    page.expect_text("#lookup-1003 dl > :first-child dd", str(entry.position))
    page.submit_text("query", "cd" * 32)
    page.expect_text("#lookup-1003", "No entry has this packet digest")
    subscription = deployment.create_client("auditor", center=1003).subscribe_entries(kind="telemetry")
    assert next(subscription).position == entry.position


def test_name_satellite_of_command_record_with_printable_bytes(deployment, operator, page):
    entry = operator.submit_entries([{"kind": "command-record", "satellite": 3, "bytes": b"SAFE MODE".hex()}])
    page.sign_in(deployment)
    page.submit_text("query", str(entry.position))
    page.expect_text("#lookup-1001 pre", "SAFE MODE")
    assert "Satellite 3" in " ".join(page.get_text("#lookup-1001 dl").split())
