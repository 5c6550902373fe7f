"""What the console cannot know, it shows as unknown."""

import re
import signal

from conftest import BURN

from .browser import format_row_selector


def test_show_unknown_without_center_or_gateways(offline_deployment, page):
    command_id = offline_deployment.create_client("operator-1", center=1002).issue_command(1, BURN)
    page.sign_in(offline_deployment)
    page.expect_text("#commands", "1 of 1 matching")
    offline_deployment.kill_nodes("validator-1002|gateway")
    page.expect_text("#centers tr:nth-child(2) [data-label=State]", "unknown")
    page.expect_text("#votes", "The votes are unknown")
    assert page.list_texts("#satellites [data-label='Outcome chain']") == ["unknown"] * 4
    page.expect_text("#commands", "Incomplete: center 1002")
    page.expect_text("#commands", "1 of at least 1 matching")
    # The unread log can hold an approval, and a command that may have run has no forecast.
    page.expect_text(f"{format_row_selector(command_id)} [data-label=Stage]", "may have run")
    page.expect_text(f"{format_row_selector(command_id)} [data-label='Forecast: execution']", "none")
    page.expect_text("#commands", "held: unknown")
    page.select_option("Satellite", "2")
    page.expect_text("#commands", "It is unknown whether a command matches")
    page.submit_text("query", "ab" * 32)
    page.expect_text("#lookup-command", "center 1002 could not be read")
    page.expect_text("#lookup-1001", "No entry has this packet digest")
    page.expect_text("#lookup-1002", "Incomplete")
    page.open_command(command_id)
    page.wait_until(lambda: re.search(r"Forecast: uplink\s+none", page.get_text("#command")), "no uplink forecast")


def test_mark_data_as_stale_while_server_is_paused(offline_deployment, page):
    row = format_row_selector(offline_deployment.create_client("operator-1").issue_command(1, BURN))
    page.sign_in(offline_deployment)
    page.expect_text("#centers .good", "accepting")
    page.expect_text(f"{row} .pending", "awaiting-approval")
    offline_deployment.server.send_signal(signal.SIGSTOP)
    page.expect_text("#centers", "answer is overdue")
    page.expect_text("#centers", "unknown (was accepting)")
    page.expect_text(row, "unknown (was awaiting-approval)")
    assert re.fullmatch(r"Stale: \d+ s old", page.get_text("#centers .age"))
    assert page.list_texts(".good") == [] and "No block is waiting" not in page.get_text("#votes")
    offline_deployment.server.send_signal(signal.SIGCONT)
    page.expect_text("#centers .good", "accepting")
    page.wait_until(lambda: not page.list_texts(".stale"))


def test_mark_final_head_as_stale_without_validators(private_deployment, page):
    page.sign_in(private_deployment)
    page.expect_text("#votes:not(.stale)", "Final head")
    private_deployment.kill_nodes("validator")
    page.expect_text("#votes.stale", "Final head")
