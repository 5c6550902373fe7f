"""Silent satellites and stations, and stopped validators, in the console, the metrics and the CLI."""

import json
import re
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest
from conftest import BURN, SATELLITES, Deployment, format_plan, run_deployment, wait_until

from .browser import Page, format_row_selector
from .test_prospects import get_time_ms

LATE_PASS = (864_000, 864_480)


def read_gauges(deployment: Deployment) -> dict[str, float]:
    samples = re.findall(r"(?m)^orbital_(\S+) (\S+)$", deployment.open_http("auditor").get("/metrics").text)
    return {name.removesuffix("{}"): float(value) for name, value in samples}


def approve_burn(deployment: Deployment) -> str:
    command_id = deployment.create_client("operator-1").issue_command(1, BURN)
    deployment.create_client("operator-2").approve_command(command_id)
    return command_id


def has_heard_pass(page: Page, satellite: str) -> bool:
    return any(re.search(rf"(?s)\b{satellite}\s+1001\s+.*heard", row) for row in page.list_texts("#passes tbody tr"))


def list_bad_passes(page):
    rows = page.list_texts("#passes tr:has(.bad)")
    return [re.search(r"(?s)(\d+)\s+1001\s+(.*)", row.strip()).groups() for row in rows]


def test_show_stopped_satellites_as_silent_with_effect_on_commands(private_deployment: Deployment, page: Page) -> None:
    deployment = private_deployment
    page.sign_in(deployment)
    page.expect_text("#summary .good", "reachable: 4 of 4 satellites vote, 3 needed")
    deployment.kill_nodes("satellite-[34]")
    command_id = approve_burn(deployment)
    page.expect_text("#summary .bad", "lost: 2 of 4 satellites vote, 3 needed")
    page.expect_text("#summary", "No hazardous command can become root-final")
    page.expect_text("#summary", "Silent satellites: 3, 4.")
    pattern = re.compile(r"(?s)[34]\s+silent.*none expected\s+unknown \(was no gap\)")
    page.wait_until(lambda: sum(bool(pattern.match(row)) for row in page.list_texts("#satellites tbody tr")[:2]) == 2)
    page.expect_text("#stations .good", "responsive")
    page.expect_text(f"{format_row_selector(command_id)} [data-label='Forecast: root-final']", "awaits a quorum")
    page.find_element("#passes summary").click()
    page.expect_text("#passes td .bad", "missed")
    # The table is polled separately from the summary, and each satellite is presumed down after its own missed passes.
    page.wait_until(lambda: {("3", "not expected"), ("4", "not expected")} <= set(list_bad_passes(page)), "3 and 4")
    # A pass lasts 0.8 s of wall time, so a working satellite really misses one during its start or a stall of the host.
    rows = list_bad_passes(page)
    assert {satellite for satellite, state in rows if "not expected" in state} == {"3", "4"}
    gauges = read_gauges(deployment)
    for satellite in "1234":
        failed_count = sum(number == satellite and "not expected" not in state for number, state in rows)
        assert failed_count <= gauges[f'satellite_failed_passes{{satellite="{satellite}"}}']
    page.expect_text("#summary", "Silent satellites: 3, 4.")
    for satellite in "12":
        page.wait_until(partial(has_heard_pass, page, satellite), f"a heard pass of satellite {satellite}")

    expected_gauges = {
        "root_voting_satellites": 2,
        'gateway_voting_satellites{center="1001"}': 2,
        "root_quorum_lost": 1,
        'satellite_silent{satellite="1"}': 0,
        'satellite_down{satellite="3"}': 1,
    }
    assert expected_gauges.items() <= read_gauges(deployment).items()
    status = deployment.run_orbital("plan", "status").stdout
    assert "Quorum lost: 2 of 4 satellites vote" in status and "satellite 4 is down" in status
    assert "outdated: the satellite is down" in deployment.run_orbital("command", "clocks").stdout

    page.open_command(command_id)
    page.expect_text("#stage", "needs the votes of 3 satellites, and only 2")
    page.expect_text("#missing-votes", "2 of the 3 prepare votes")
    rows = [row.split() for row in page.list_texts("#missing-votes tbody tr")]
    assert rows == [[satellite, "silent", "none", "expected"] for satellite in "34"]
    page.expect_text("#expediting", "it waits for a quorum of satellites")
    deployment.kill_nodes("gateway")
    page.expect_text("#command", "The votes are unknown")
    page.expect_text("#summary", "unknown: 0 of 4 satellites vote, 4 unknown")
    assert not expected_gauges.keys() & read_gauges(deployment).keys()

    deployment.run_orbital("cluster", "down")
    deployment.run_orbital("cluster", "up")
    page.expect_text("#summary .good", "reachable: 4 of 4")
    assert read_gauges(deployment)['satellite_failed_passes{satellite="3"}'] >= 2


def test_offer_no_pass_at_stopped_gateway_and_count_running_validators(slow_deployment: Deployment, page: Page) -> None:
    deployment = slow_deployment
    row = format_row_selector(approve_burn(deployment))
    page.sign_in(deployment)
    page.expect_text("#satellites [data-label='Next pass']", "at 1001")
    deployment.kill_nodes("gateway-1001")
    page.expect_text("#stations tr:first-child .bad", "unreachable")
    assert page.list_texts("#satellites [data-label='Next pass']") == ["none expected"] * 4
    page.expect_text(f"{row} [data-label='Forecast: execution']", "awaits a working station")

    deployment.kill_nodes("validator-1002-[123]")
    page.expect_text("#centers tr:nth-child(2) [data-label=Validators]", "4 of 7 answer: no quorum")
    gauges = read_gauges(deployment)
    assert gauges['center_answering_validators{center="1002"}'] == 4
    assert 'center_ready_validators{center="1002"}' not in gauges

    deployment.kill_nodes("validator-1002-[4-7]")
    page.expect_text("#centers tr:first-child [data-label='Mirror lag']", "unknown: no mirror answers")
    assert "not mirrored" not in page.get_text("#centers tr:first-child")


def test_expedite_around_station_outage(two_center_deployment: Deployment) -> None:
    deployment = two_center_deployment
    wait_until(lambda: read_gauges(deployment).get("root_voting_satellites") == 4)
    (deployment.directory / "cluster/actual.ionrc").write_text(format_plan().splitlines()[-1])
    command_id = approve_burn(deployment)
    wait_until(lambda: read_gauges(deployment).get('station_down{center="1001"}') == 1)
    opportunities = re.sub(r"\+(\d+)", lambda time: f"+{int(time[1]) + 1200}", format_plan()).replace(" 1001", " 1002")
    (deployment.directory / "past.ionrc").write_text("\n".join(opportunities.splitlines()[:4]))
    (deployment.directory / "offered.ionrc").write_text(opportunities)
    expedite = ("plan", "expedite", "--command", command_id, "--deadline", "+12h", "--json", "--opportunities")
    result = deployment.run_orbital(*expedite, "past.ionrc", check=False)
    assert result.returncode != 0 and "the opportunities are outdated" in result.stderr

    result = deployment.run_orbital(*expedite, "offered.ionrc")
    assert "station 1001 is down" in result.stderr
    report = json.loads(result.stdout)
    assert report["without_bookings"]["deadline_probability"] == 0
    assert {booking["peer"] for booking in report["bookings"]} == {1002}


@pytest.fixture
def gap_deployment(tmp_path: Path) -> Iterator[Deployment]:
    """After a first contact with all satellites, only satellite 4 has passes, until all have one on the tenth day."""
    passes = [(start, start + 1800, satellite) for start in (0, 864_000) for satellite in SATELLITES]
    passes += [(start, start + 300, 4) for start in range(2400, 200_000, 600)]
    plan = "".join(
        f"a contact +{start} +{end} {sender} {receiver} 2000\n"
        for start, end, satellite in passes
        for sender, receiver in ((1001, satellite), (satellite, 1001))
    )
    yield from run_deployment(tmp_path, plan=plan)


def test_keep_station_and_other_passes_when_one_satellite_dies(gap_deployment: Deployment, page: Page) -> None:
    page.sign_in(gap_deployment)
    page.expect_text("#stations .good", "responsive")
    gap_deployment.kill_nodes("satellite-4")
    page.wait_until(lambda: re.search(r"(?m)^4\s+silent, presumed down", page.get_text("#satellites tbody tr")))
    assert page.get_text("#stations [data-label=State]").strip() == "responsive"
    assert sum("at 1001" in text for text in page.list_texts("#satellites [data-label='Next pass']")) == 3


def format_continuous_plan(passes: list[tuple[int, int]]) -> str:
    """Satellites 1 to 3 are always in contact, and satellite 4 in `passes`."""
    contacts = [(0, 900_000, satellite) for satellite in (1, 2, 3)] + [(start, end, 4) for start, end in passes]
    return "".join(
        f"a contact +{start} +{end} {sender} {receiver} 2000\n"
        for start, end, satellite in contacts
        for sender, receiver in ((1001, satellite), (satellite, 1001))
    )


@pytest.fixture
def late_pass_deployment(tmp_path: Path) -> Iterator[Deployment]:
    yield from run_deployment(tmp_path, plan=format_continuous_plan([LATE_PASS]))


def test_offer_next_planned_pass_after_one_missed_pass(late_pass_deployment: Deployment, page: Page) -> None:
    deployment = late_pass_deployment
    page.sign_in(deployment)
    start_s = get_time_ms(deployment) // 1000 + 5 * 3600
    # The link emulator does not have the added pass.
    (deployment.directory / "added.ionrc").write_text(format_continuous_plan([(start_s, start_s + 480), LATE_PASS]))
    deployment.run_orbital("plan", "update", "added.ionrc", "--from", "now", "--allow-overlaps", "--as", "planner")
    row = page.wait_until(lambda: re.search(r"(?s)^4\s+silent.*", page.list_texts("#satellites tbody tr")[0]))[0]
    assert "at 1001" in row and "none expected" not in row, row
    assert page.get_text("#stations [data-label=State]").strip() == "responsive"
