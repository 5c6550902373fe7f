"""The metrics, and the alert rules that read them."""

import json
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest
import yaml
from conftest import BURN, REPOSITORY, Deployment, format_plan, run_deployment, wait_until

from orbital_ledger import create_operator_action

RULE_FILE = REPOSITORY / "deploy/prometheus-alerts.yml"
# Per alert: healthy series, and the value of the first one that must make the alert fire.
CASES = {
    "OrbitalServerDown": ({'up{job="orbital"}': 1}, "0x900"),
    "OrbitalRootLag": ({"orbital_center_root_lag_seconds": 25_000}, "60000x900"),
    "OrbitalFork": ({"orbital_forks_pending": 0}, "1x900"),
    "OrbitalEntriesUnavailable": ({"orbital_center_unavailable_entries": 0}, "5x900"),
    "OrbitalMirrorLag": ({"orbital_center_mirror_lag_seconds": 1, "orbital_center_mirror_up": 1}, "6x900"),
    "OrbitalMirrorDelaysAnchors": ({"orbital_center_mirror_anchor_wait_seconds": 0}, "11x900"),
    "OrbitalAnchorNotMirrored": ({"orbital_center_unmirrored_anchored_entries": 0}, "1x900"),
    "OrbitalCenterStopped": ({"orbital_center_accepting": 1}, "0x900"),
    "OrbitalValidatorDown": ({"orbital_center_ready_validators": 7, "orbital_center_validators": 7}, "6x900"),
    "OrbitalGatewayDown": ({"orbital_gateway_up": 1}, "0x900"),
    "OrbitalEndorserAbsent": ({"orbital_center_endorsement_missing": 0}, "1x900"),
    "OrbitalEndorsementOmitted": ({"orbital_gateway_omitting_proposer": 0}, "1001x900"),
    "OrbitalClockOffset": ({"orbital_gateway_max_clock_offset_seconds": 0}, "31x900"),
    "OrbitalBlobMissing": ({"orbital_gateway_missing_blobs": 0}, "1x900"),
    "OrbitalPlanEnding": ({"orbital_gateway_plan_remaining_seconds": 180_000}, "170000x900"),
    "OrbitalCommandHeld": ({"orbital_commands_held": 0}, "1x900"),
    "OrbitalApprovalPending": ({"orbital_commands_awaiting_approval": 0}, "1x900"),
    "OrbitalApprovalDue": ({"orbital_commands_approval_due": 0}, "1x900"),
    "OrbitalCommandAtRisk": ({"orbital_commands_at_risk": 0}, "1x900"),
    "OrbitalCancellationAtRisk": ({"orbital_cancellations_at_risk": 0}, "1x900"),
    "OrbitalCommandOverdue": ({"orbital_commands_overdue": 0}, "1x900"),
    "OrbitalCommandMissed": ({"orbital_commands_missed": 0}, "1x900"),
    "OrbitalCommandsUnknown": ({"orbital_commands_unread_centers": 0}, "1x900"),
    "OrbitalPlannerDown": ({"orbital_planner_active": 1}, "0x900"),
    "OrbitalPlannerWithoutStandby": ({"orbital_planner_instances": 2}, "1x900"),
    "OrbitalPlannerInputInvalid": ({"orbital_planner_input_error": 0}, "1x900"),
    "OrbitalPlannerFailing": ({"orbital_planner_cycle_error": 0}, "1x900"),
    "OrbitalBookingsFailing": ({"orbital_planner_failed_endpoints": 0}, "1x900"),
    "OrbitalElementsOld": ({"orbital_planner_element_age_seconds": 86_400}, "700000x900"),
    "OrbitalStationMissesPasses": (
        {"orbital_station_failed_passes": 5, "orbital_station_observed_passes": 90},
        "19x900",
    ),
    "OrbitalOutcomeGap": ({"orbital_outcome_chain_missing_links": 0}, "2x900"),
    "OrbitalOutcomeChainBroken": (
        {"orbital_outcome_chain_branches": 0, "orbital_outcome_chain_lost_disks": 0},
        "1x900",
    ),
    "OrbitalOutcomeBacklog": ({"orbital_outcome_chain_unproven_links": 20}, "1500x900"),
    "OrbitalSatelliteSilent": ({"orbital_satellite_silent": 0, "orbital_satellite_down": 0}, "1x900"),
    "OrbitalSatelliteDown": ({"orbital_satellite_down": 0}, "1x900"),
    "OrbitalStationSilent": ({"orbital_station_silent": 0, "orbital_station_down": 0}, "1x900"),
    "OrbitalStationDown": ({"orbital_station_down": 0}, "1x900"),
    "OrbitalQuorumAtRisk": ({"orbital_root_voting_satellites": 21, "orbital_root_quorum_size": 21}, "20x900"),
    "OrbitalQuorumLost": ({"orbital_root_quorum_lost": 0}, "1x900"),
    "OrbitalQuorumUnknown": ({"orbital_root_quorum_lost": 0, "orbital_root_unknown_satellites": 11}, "0 stale"),
    "OrbitalQuorumMargin": (
        {"orbital_root_voting_satellites": 31, "orbital_root_quorum_size": 21, "orbital_root_satellites": 31},
        "24x900",
    ),
    "OrbitalScrubError": ({"orbital_validator_scrub_errors": 3}, "3x770 4x130"),
    "OrbitalArchiveFailing": ({"orbital_validator_archive_failing": 0}, "1x900"),
    "OrbitalArchiveUnmounted": ({"orbital_validator_archive_unmarked": 0}, "1x900"),
    "OrbitalEntriesUnknown": (
        {"orbital_center_root_lag_seconds": 0, "orbital_center_unavailable_entries": 0, "orbital_center_accepting": 1},
        "0 stale",
    ),
    "OrbitalValidatorIncomplete": ({"orbital_validator_incomplete": 0}, "1x900"),
    # 230 GB a day.
    "OrbitalDiskFilling": ({"orbital_validator_available_disk_bytes": 10**12}, "3000000000000-160000000x900"),
    "OrbitalDiskFillingFast": ({"orbital_validator_available_disk_bytes": 10**12}, "300000000000-160000000x900"),
    "OrbitalDiskLow": ({"orbital_validator_available_disk_bytes": 10**12}, "1000000x900"),
}
# A fleet of one center has no mirrors. tests/center_loss checks these metrics.
MIRROR_METRICS = {
    "orbital_center_mirror_up",
    "orbital_center_mirror_anchor_wait_seconds",
    "orbital_center_mirror_lag_seconds",
    "orbital_center_unmirrored_anchored_entries",
}
# Only a fleet with the planner service has these.
PLANNER_METRICS = set(re.findall(r"orbital_planner_\w+", RULE_FILE.read_text()))
FLEET_OF_FOUR = {"orbital_root_voting_satellites": 4, "orbital_root_quorum_size": 3, "orbital_root_satellites": 4}
FURTHER_CASES = {
    "OrbitalPlannerDown": ({"orbital_planner_active": 1, "orbital_gateway_plan_remaining_seconds": 10**6}, "1 stale"),
    "OrbitalSatelliteDown": ({"orbital_satellite_declared_outage": 1, "orbital_satellite_down": 1}, "0x900"),
    "OrbitalStationDown": ({"orbital_station_declared_outage": 1, "orbital_station_down": 1}, "0x900"),
    "OrbitalQuorumMargin": (FLEET_OF_FOUR, "3x900"),
    "OrbitalValidatorDown": ({"orbital_center_answering_validators": 7, "orbital_center_validators": 7}, "4x900"),
}
# The alert fires only once the maintenance has ended.
MAINTENANCE_CASES = [
    (alert, ({"orbital_center_maintenance": 1, **series}, "0x900"))
    for alert, series in {
        "OrbitalCenterStopped": {"orbital_center_accepting": 0},
        "OrbitalValidatorDown": {"orbital_center_answering_validators": 0, "orbital_center_validators": 7},
        "OrbitalGatewayDown": {"orbital_gateway_up": 0},
        "OrbitalMirrorLag": {"orbital_center_mirror_up": 0},
        "OrbitalStationSilent": {"orbital_station_silent": 1},
    }.items()
]
# A node or the server restarts shortly before the evaluation at minute 780, or its series has gaps.
RESTART_CASES = [
    ("OrbitalScrubError", ({"orbital_validator_scrub_errors": 5}, "5x765 stale _x3 2x100")),
    ("OrbitalScrubError", ({"orbital_validator_scrub_errors": 5}, "5x600 stale _x170 2x100")),
    ("OrbitalScrubError", ({"orbital_validator_scrub_errors": 5}, "_x770 2x5 stale")),
    ("OrbitalScrubError", ({"orbital_validator_uptime_seconds": 10**6, "orbital_validator_scrub_errors": 5}, "60x900")),
    ("OrbitalServerDown", ({'up{job="orbital"}': 1}, "1 stale")),
    ("OrbitalCommandsUnknown", ({"orbital_commands_unread_centers": 0, "orbital_root_height": 9}, "0 stale")),
    ("OrbitalArchiveFailing", ({"orbital_validator_archive_failing": 0}, "1x3 stale " * 180)),
    ("OrbitalValidatorIncomplete", ({"orbital_validator_incomplete": 0}, "1x3 stale " * 180)),
    ("OrbitalDiskLow", ({"orbital_validator_available_disk_bytes": 10**12}, "1x3 stale " * 180)),
]
# Only a validator with an archive has these.
ARCHIVE_METRICS = {"orbital_validator_archive_failing", "orbital_validator_archive_unmarked"}


def read_metrics(deployment):
    lines = deployment.open_http("auditor").get("/metrics").text.splitlines()
    return {re.split("[{ ]", line)[0]: float(line.split()[-1]) for line in lines if not line.startswith("#")}


def test_export_every_metric_that_a_rule_reads(deployment, operator):
    entry = operator.wait_until_ruled(operator.submit_entries([create_operator_action("measured")]))
    wait_until(lambda: read_metrics(deployment)["orbital_center_root_final_entries"] > entry.position.entry_index)
    missing = set(re.findall(r"orbital_\w+", RULE_FILE.read_text())) - read_metrics(deployment).keys()
    assert missing == MIRROR_METRICS | PLANNER_METRICS | ARCHIVE_METRICS


def test_export_the_state_of_an_archive(private_deployment: Deployment) -> None:
    deployment = private_deployment
    deployment.run_orbital("cluster", "down")
    with (deployment.directory / "cluster/validator-1001-1/node.toml").open("a") as config:
        config.write('\n[archive]\nlocation = "../../archive"\n')
    deployment.run_orbital("cluster", "up")
    wait_until(lambda: [read_metrics(deployment).get(name) for name in ARCHIVE_METRICS] == [1, 1])
    deployment.run_orbital("store", "init", "archive")
    wait_until(lambda: read_metrics(deployment).get("orbital_validator_archive_unmarked") == 0)


@pytest.fixture
def planned_deployment(tmp_path: Path) -> Iterator[Deployment]:
    yield from run_deployment(tmp_path, speed=60, has_planner=True)


def test_export_planner_metrics_and_commands_at_risk(planned_deployment: Deployment) -> None:
    deployment = planned_deployment
    wait_until(lambda: read_metrics(deployment).get("orbital_planner_instances") == 2)
    # This fleet has a file of opportunities instead of elements.
    assert PLANNER_METRICS - read_metrics(deployment).keys() == {"orbital_planner_element_age_seconds"}

    # read_metrics keeps the series of the last satellite.
    operator = deployment.create_client("operator-1")
    command_id = operator.issue_command(4, BURN, execute_at_ms=operator.get_overview()["time_ms"] + 10 * 3_600_000)
    wait_until(lambda: read_metrics(deployment).get("orbital_commands_approval_due") == 1)
    deployment.create_client("operator-2").approve_command(command_id)
    wait_until(lambda: read_metrics(deployment)["orbital_commands_awaiting_approval"] == 0)
    wait_until(lambda: read_metrics(deployment).get("orbital_commands_min_on_time_probability", 0) > 0.9)
    assert read_metrics(deployment)["orbital_commands_at_risk"] == 0
    deployment.kill_nodes("planner|emulator")
    (deployment.directory / "late.ionrc").write_text("\n".join(format_plan().splitlines()[240:]))
    deployment.run_orbital("plan", "update", "late.ionrc", "--from", "now", "--keep-changes", "--as", "planner")
    wait_until(lambda: read_metrics(deployment)["orbital_commands_at_risk"] == 1)
    operator.cancel_command(command_id)
    wait_until(lambda: read_metrics(deployment)["orbital_cancellations_at_risk"] == 1)


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_fire_each_alert_only_on_its_condition(tmp_path):
    rules = {rule["alert"]: rule for rule in yaml.safe_load(RULE_FILE.read_text())["groups"][0]["rules"]}
    assert CASES.keys() == rules.keys()
    tests = {alert: [] for alert in rules}
    for alert, (healthy, faulty_values) in [*CASES.items(), *FURTHER_CASES.items(), *MAINTENANCE_CASES, *RESTART_CASES]:
        for is_faulty in (False, True):
            series = [{"series": name, "values": f"{value}x900"} for name, value in healthy.items()]
            if is_faulty:
                series[0]["values"] = faulty_values
            expression = f'count(ALERTS{{alertname="{alert}", alertstate="firing"}})'
            check = {"expr": expression, "eval_time": "13h", "exp_samples": [{"labels": "{}", "value": 1}] * is_faulty}
            tests[alert].append({"interval": "1m", "input_series": series, "promql_expr_test": [check]})
    # promtool evaluates every loaded rule in every case, so each alert gets its own files.
    for alert, rule in rules.items():
        (tmp_path / f"{alert}.rules").write_text(yaml.safe_dump({"groups": [{"name": "orbital", "rules": [rule]}]}))
        (tmp_path / f"{alert}.yml").write_text(
            yaml.safe_dump({"rule_files": [f"{alert}.rules"], "tests": tests[alert]})
        )
    subprocess.run(["promtool", "check", "rules", RULE_FILE], check=True)
    subprocess.run(["promtool", "test", "rules", *tmp_path.glob("*.yml")], check=True)


def test_link_each_alert_to_the_runbook_section_that_names_it() -> None:
    sections = (REPOSITORY / "docs/runbook.md").read_text().split("\n## ")[1:]
    sections_by_anchor = {section.splitlines()[0].lower().replace(" ", "-"): section for section in sections}
    for rule in yaml.safe_load(RULE_FILE.read_text())["groups"][0]["rules"]:
        page, anchor = rule["annotations"]["runbook_url"].split("#")
        assert page == '{{ or $externalLabels.docs_url "docs" }}/runbook.md'
        assert f"`{rule['alert']}`" in sections_by_anchor[anchor]


HANGING_SYNC_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(TRIGGER_PATH, F_OK) == 0) usleep(50000); }
int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
"""


@pytest.fixture
def hanging_deployment(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Deployment]:
    """Every sync blocks while the file `disk-hangs` exists."""
    options = ("-shared", "-fPIC", "-xc", f'-DTRIGGER_PATH="{tmp_path}/disk-hangs"', "-o", tmp_path / "hang.so")
    subprocess.run(["cc", *options, "-"], input=HANGING_SYNC_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "hang.so"))
    yield from run_deployment(tmp_path, speed=10)


def test_report_center_as_unhealthy_while_its_syncs_hang(hanging_deployment: Deployment) -> None:
    deployment = hanging_deployment
    trigger_path = deployment.directory / "disk-hangs"
    trigger_path.touch()

    def probe_health() -> int:
        deployment.run_orbital("submit", "action", "probe", "--timeout", "2s", check=False)
        return httpx.get(f"{deployment.url}/health", timeout=60).status_code

    with pytest.MonkeyPatch.context() as client_environment:
        client_environment.delenv("LD_PRELOAD")
        try:
            wait_until(lambda: probe_health() == 503)
        finally:
            trigger_path.unlink()
        wait_until(lambda: probe_health() == 200)


def test_report_entry_that_is_root_final_at_one_center_only(two_center_deployment: Deployment) -> None:
    deployment = two_center_deployment

    def count_unmirrored_entries() -> int:
        metrics = deployment.open_http("auditor").get("/metrics").text
        return int(re.findall(r'unmirrored_anchored_entries{center="1001"} (\d+)', metrics)[0])

    def read_with_cli(*options: str) -> str:
        return deployment.run_orbital("get", entry.position.entry_index, *options).stdout

    deployment.kill_nodes("validator-1002", signal.SIGSTOP)
    try:
        operator = deployment.create_client("operator-1")
        entry = operator.wait_until_ruled(operator.submit_entries([create_operator_action("one copy")]))
        assert (entry.status, entry.holding_center_count) == ("root-final", 1)
        assert "held by    1 center" in read_with_cli()
        wait_until(lambda: count_unmirrored_entries() > 0)
    finally:
        deployment.kill_nodes("validator-1002", signal.SIGCONT)
    wait_until(lambda: operator.get_entry(entry.position).holding_center_count == 2)
    assert json.loads(read_with_cli("--json"))["holding_center_count"] == 2
    wait_until(lambda: count_unmirrored_entries() == 0)
