"""The list of commands, and a command's details."""

import json
import re

from conftest import BURN, HOUSEKEEPING, Deployment
from selenium.webdriver import Keys

from orbital_ledger import Verifier

from .browser import Page, format_row_selector


def test_follow_burn_and_download_its_proof(deployment, operator, page):
    start_ms = operator.get_overview()["time_ms"]
    command_id = operator.issue_command(2, BURN)
    end_ms = operator.get_overview()["time_ms"]
    page.sign_in(deployment)
    page.select_option("Stage", "any")
    row = format_row_selector(command_id)
    page.expect_text(row, "awaiting-approval")
    assert re.search(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ\s+in \d+ h", page.get_text(f"{row} td:last-child"))
    assert "token" not in page.driver.current_url
    approval = deployment.create_client("operator-2").approve_command(command_id)
    page.expect_text("#votes rect.prepare title", "prepare votes")
    page.expect_text("#passes rect title", "and 1001")
    page.expect_text(row, "executed")
    page.expect_text(row, "operator-1, operator-2")
    page.find_element(f"{row} a").click()
    page.expect_text("#command", "root-final")
    assert start_ms <= operator.genesis.convert_to_mission_ms(page.find_element(".order time").text) <= end_ms
    proof = json.loads(page.download_proof("#command", 1001, approval.position).read_text())
    entry = Verifier(deployment.read_genesis()).verify_proof(proof)
    assert entry.entry["order"]["action"]["bytes"] == BURN.hex()


def test_show_unapproved_command_as_expired(deployment, operator, page):
    command_id = operator.issue_command(2, BURN, valid_for_ms=60_000)
    page.sign_in(deployment)
    page.select_option("Stage", "finished")
    page.expect_text(format_row_selector(command_id), "not approved in time")


def test_show_stage_of_cancelled_root_final_burn(deployment, operator, page):
    now_ms = deployment.open_http("auditor").get("/v1/overview").json()["time_ms"]
    command_id = operator.issue_command(3, BURN, execute_at_ms=now_ms + 47 * 3_600_000)
    approval = operator.wait_until_ruled(deployment.create_client("operator-2").approve_command(command_id))
    operator.cancel_command(command_id)
    page.sign_in(deployment)
    page.submit_text("query", str(approval.position))
    page.expect_text("#lookup", "root-final")
    page.expect_text("#lookup", "cancelled")
    page.open_command(command_id)
    page.expect_text("#stage .status", "cancelled")
    assert page.list_texts("#command .good, #lookup .good") == []


def test_list_every_burn_behind_routine_commands(offline_deployment, page):
    deployment, burn_ids = offline_deployment, []
    for center, satellite, burn_count in ((1001, 1, 55), (1002, 2, 6)):
        operator, approver = (deployment.create_client(name, center=center) for name in ("operator-1", "operator-2"))
        for _ in range(burn_count):
            burn_ids.append(operator.issue_command(satellite, BURN))
            approver.approve_command(burn_ids[-1])
    operator = deployment.create_client("operator-1")
    for _ in range(50):
        operator.issue_command(3, HOUSEKEEPING)
    page.sign_in(deployment)
    shown_ids = []
    for page_number, row_count in enumerate((25, 25, 11), 1):
        if page_number > 1:
            page.click_button("Older", "#commands")
        page.expect_text("#commands", f"Page {page_number}: {row_count} of 61 ")
        shown_ids += page.list_texts("#commands td a")
    assert shown_ids == [command_id[:12] for command_id in reversed(burn_ids)]
    for name, label, expected in (
        ("Class", "any", "25 of 111 "),
        ("Center", "1001", "25 of 105 "),
        ("Stage", "awaiting-root", "25 of 55 "),
        ("Satellite", "3", "No command matches"),
    ):
        page.select_option(name, label)
        page.expect_text("#commands", expected)


def test_keep_keyboard_focus_when_rows_are_added(offline_deployment, page):
    operator = offline_deployment.create_client("operator-1")
    command_id = operator.issue_command(1, BURN)
    page.sign_in(offline_deployment)
    link = page.find_element(f"{format_row_selector(command_id)} a")
    page.run_script("arguments[0].focus()", link)
    for new_id in [operator.issue_command(2, BURN) for _ in range(3)]:
        page.find_element(format_row_selector(new_id))
    page.press_key(Keys.ENTER)
    page.expect_text("#command .order", command_id)
    page.press_key(Keys.ESCAPE)
    page.wait_until(lambda: page.driver.switch_to.active_element == link and not page.list_texts("#command"))


def test_keep_focus_when_link_or_opener_of_dialog_is_gone(offline_deployment: Deployment, page: Page) -> None:
    operator = offline_deployment.create_client("operator-1")
    predecessor_id = operator.issue_command(1, BURN)
    command_id = operator.issue_command(1, BURN, predecessor=predecessor_id)
    page.sign_in(offline_deployment)
    page.select_option("Stage", "awaiting-approval")
    page.tab_to(f"{format_row_selector(command_id)} a")
    page.press_key(Keys.ENTER)
    page.find_element(f".order a[title='{predecessor_id}']").send_keys(Keys.ENTER)
    page.expect_text("#command h2", predecessor_id[:12])
    assert page.has_focus("dialog .close")
    operator.cancel_command(command_id)
    page.wait_until(lambda: not page.list_texts(format_row_selector(command_id)))
    page.press_key(Keys.ESCAPE)
    page.wait_until(lambda: page.has_focus("#commands"))
    assert page.driver.current_url.endswith("#stage=awaiting-approval")


def test_restore_filters_and_lookup_after_reload(deployment: Deployment, page: Page) -> None:
    page.sign_in(deployment)
    page.select_option("Class", "any")
    page.select_option("Satellite", "4")
    page.submit_text("query", "governance")
    page.reload_page()
    page.expect_text("#lookup-1001", "No entry has this kind")
    assert page.list_texts("#commands option:checked") == ["any", "in progress", "4", "any"]
    assert page.find_element("input[name=query]").get_attribute("value") == "governance"
    page.run_script("location.hash = 'stage=constructor'")
    page.expect_text("#commands [role=alert]", "constructor")


def test_read_votes_and_pass_times_with_keyboard(offline_deployment: Deployment, page: Page) -> None:
    command_id = offline_deployment.create_client("operator-1").issue_command(1, BURN)
    offline_deployment.create_client("operator-2").approve_command(command_id)
    page.sign_in(offline_deployment)
    for panel, pattern in (("#votes", r"#\d+\s+[01] of 3\s+0 of 3"), ("#passes", r"T\d\d:\d\d:\d\dZ\s+4\s+1001")):
        page.find_element(f"{panel} summary")
        page.tab_to(f"{panel} summary")
        page.press_key(Keys.ENTER)
        page.find_element(f"{panel} tbody tr")
        assert re.search(pattern, page.get_text(f"{panel} tbody"))
        page.press_key(Keys.TAB)
        assert page.has_focus(f"{panel} .scroll")


def test_fit_phone_screen(deployment, operator, page):
    command_id = operator.issue_command(1, BURN)
    page.set_viewport(360, 740)
    page.sign_in(deployment)
    page.find_element(format_row_selector(command_id))
    assert page.find_element("#passes text").rect["height"] >= 11
    page.open_command(command_id)
    page.find_element(".order")
    list_overflows = """return [...document.querySelectorAll("html, main > section, dialog")]
        .filter((node) => node.scrollWidth > node.clientWidth).map((node) => node.id || node.tagName)"""
    assert (page.run_script("return innerWidth"), page.run_script(list_overflows)) == (360, [])
