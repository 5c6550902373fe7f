"""The console in headless Chromium."""

import json
import shutil

import pytest
from conftest import BURN, wait_until
from playwright.sync_api import expect, sync_playwright

from orbital_ledger import Verifier, create_telemetry

BROWSER_FLAGS = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic"]
expect.set_options(timeout=60_000)


@pytest.fixture
def page():
    if not (executable := shutil.which("chromium")):
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable, args=BROWSER_FLAGS).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def test_follow_burn_and_download_its_proof(deployment, operator, page):
    command_id = operator.issue_command(2, BURN)
    page.goto(f"{deployment.url}/#token={operator.create_token()}")
    row = page.get_by_role("row").filter(has_text=command_id[:12])
    expect(row).to_contain_text("awaiting-approval")
    assert "token" not in page.url
    deployment.create_client("operator-2").approve_command(command_id)
    expect(page.locator("#votes rect.prepare title").first).to_contain_text("prepare votes")
    expect(page.locator("#passes rect title").first).to_contain_text("and 1001")
    expect(row).to_contain_text("executed")
    expect(row).to_contain_text("operator-1, operator-2")
    row.get_by_role("button").click()
    expect(page.locator("#entry")).to_contain_text("root-final")
    with page.expect_download() as download:
        page.get_by_role("link", name="proof.json").click()
    entry = Verifier(deployment.read_genesis()).verify_proof(json.loads(download.value.path().read_text()))
    assert entry.entry["order"]["action"]["bytes"] == BURN.hex()


def test_show_unapproved_command_as_expired(deployment, operator, page):
    command_id = operator.issue_command(2, BURN, valid_for_ms=60_000)
    page.goto(f"{deployment.url}/#token={operator.create_token()}")
    expect(page.get_by_role("row").filter(has_text=command_id[:12])).to_contain_text("not approved in time")


def test_sign_in_and_look_up_packet(deployment, operator, page):
    entry = operator.submit_entries([create_telemetry(1, b"console packet")])
    wait_until(lambda: operator.find_packet(b"console packet"))
    page.goto(deployment.url)
    for token, selector, text in (
        ("wrong", "#error", "orbital token"),
        (operator.create_token(), "#centers", "accepting"),
    ):
        page.get_by_label("Access token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator(selector)).to_contain_text(text)
    for query, text in ((entry.entry["digest"], str(entry.position)), ("<b>1</b>", "Expected EPOCH:INDEX")):
        page.get_by_label("Position").fill(query)
        page.get_by_role("button", name="Look up").click()
        expect(page.locator("#entry")).to_contain_text(text)
