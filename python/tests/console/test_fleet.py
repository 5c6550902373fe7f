"""Forks, and the state of satellites and mirrors."""

import json
import re
import shutil
import subprocess
import time

from conftest import BINARY, BURN, wait_until

from orbital_ledger import Verifier, create_telemetry

from .browser import format_row_selector

PACKET = b"packet of every epoch"
# Twice the longest interval at which a validator stores its root head.
HEAD_STORAGE_DELAY_S = 5


def fork_center(deployment):
    """Let center 1002 sign two branches from one snapshot of its disks, and leave the cluster stopped.

    Validators 1 to 5 keep the second branch. Return a burn and the entry of PACKET on that branch.
    """
    data_paths = [deployment.directory / f"cluster/validator-1002-{number}/data" for number in range(1, 8)]
    time.sleep(HEAD_STORAGE_DELAY_S)
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    for path in data_paths:
        shutil.copytree(path, path.with_name("snapshot"))
    deployment.run_orbital("cluster", "up", "--only", "validator-1002")
    for _ in range(3):
        deployment.run_orbital("submit", "action", "first branch", "--as", "submitter-1", "--center", 1002)
    deployment.run_orbital("cluster", "down")
    for path in data_paths:
        path.rename(path.with_name("first-branch"))
        path.with_name("snapshot").rename(path)
    deployment.run_orbital("cluster", "up", "--only", "validator")
    deployment.start_main_server()
    client = deployment.create_client("operator-1", center=1002)
    command_id, entry = client.issue_command(1, BURN), client.submit_entries([create_telemetry(1, PACKET)])
    deployment.run_orbital("cluster", "down")
    for path in data_paths[5:]:
        shutil.rmtree(path)
        path.with_name("first-branch").rename(path)
    return command_id, entry


def test_list_both_branches_of_fork_while_the_holders_of_one_are_down(two_center_deployment):
    deployment = two_center_deployment
    fork_center(deployment)

    def list_roots():
        forks = deployment.open_http("auditor").get("/v1/overview").json()["forks"]
        return {branch["root"] for fork in forks for branch in fork["branches"]}

    deployment.run_orbital("cluster", "up", "--only", "validator-1002")
    wait_until(list_roots)
    deployment.kill_nodes("validator-1002-[67]")
    for _ in range(10):
        assert len(list_roots()) == 2
        time.sleep(1)


def test_follow_fork_and_search_across_its_epochs(two_center_deployment, page):
    deployment = two_center_deployment
    clients = [deployment.create_client("operator-1", center=center) for center in (1001, 1002)]
    other_entry, final_entry = (client.submit_entries([create_telemetry(1, PACKET)]) for client in clients)
    clients[1].wait_until_ruled(final_entry)
    command_id, lost_entry = fork_center(deployment)

    deployment.run_orbital("cluster", "up", "--only", "validator")
    page.sign_in(deployment)
    page.select_option("Stage", "any")
    page.submit_text("query", str(lost_entry.position))
    for selector in ("#forks", format_row_selector(command_id), "#lookup-1002 .bad"):
        page.expect_text(selector, "contested")
    assert len(set(page.list_texts("#forks [data-label=Root]"))) == 2
    page.submit_text("query", final_entry.entry["digest"])
    page.expect_text("#lookup-1002", "root-final")
    page.expect_text("#lookup-1002", "Incomplete")
    page.expect_text("#commands", "Incomplete: center 1002")
    assert "ground-final" not in page.get_text("#lookup-1002")
    response = deployment.open_http("auditor").get(f"/v1/centers/1002/batches/{lost_entry.position}")
    assert (response.status_code, response.json()["code"]) == (409, "forked")

    deployment.run_orbital("cluster", "down")
    deployment.run_orbital("cluster", "up")
    page.submit_text("query", str(lost_entry.position))
    for selector in ("#forks", format_row_selector(command_id), "#lookup-1002 .bad"):
        page.expect_text(selector, "orphaned")
    page.expect_text("#centers", "forked")
    names = page.list_texts("#lookup-1002 article button")
    assert names and len(set(names)) == len(names), "each branch's proof has its own file name"

    deployment.replace_validators(1002)
    new_entry = deployment.create_client("operator-1", center=1002).submit_entries([create_telemetry(1, PACKET)])
    assert new_entry.position.epoch == 1
    page.submit_text("query", final_entry.entry["digest"])
    page.expect_text("#lookup-1001 dl > :first-child dd", str(other_entry.position))
    page.expect_text("#lookup-1002 dl > :first-child dd", str(new_entry.position))
    positions = [str(entry.position) for entry in (new_entry, lost_entry, final_entry)]
    page.wait_until(lambda: page.list_texts("#lookup-1002 dl > :first-child dd") == positions)
    proof = json.loads(page.download_proof("#lookup-1002 article:last-child", 1002, final_entry.position).read_text())
    assert Verifier(deployment.read_genesis()).verify_proof(proof).status == "root-final"


def test_show_lost_disk_clock_offset_and_mirror_lag(two_center_deployment, page):
    deployment = two_center_deployment
    page.sign_in(deployment)
    page.wait_until(lambda: page.list_texts("#satellites [data-label='Outcome chain']") == ["no gap"] * 4)
    deployment.kill_nodes("satellite-[23]")
    shutil.rmtree(deployment.directory / "cluster/satellite-3/data")
    config_paths = [deployment.directory / f"cluster/satellite-{number}/node.toml" for number in (2, 3)]
    config_paths[0].write_text(config_paths[0].read_text().replace("clock_offset_ms = 0", "clock_offset_ms = 150000"))
    satellites = [subprocess.Popen([BINARY, "satellite", "--config", path]) for path in config_paths]
    try:
        for pattern in (r"(?m)^3\s.*lost disks: 1", r"(?m)^2\s.*[12] min \d+ s ahead"):
            page.wait_until(lambda pattern=pattern: re.search(pattern, page.get_text("#satellites tr")), pattern)
    finally:
        for satellite in satellites:
            satellite.kill()
            satellite.wait()
    page.wait_until(lambda: len(page.list_texts("#centers [data-label='Mirror lag'] .neutral")) == 2, "mirror lag")


def test_count_entries_of_closing_epoch_in_root_lag(two_center_deployment, page):
    deployment = two_center_deployment

    def restart_cluster(nodes):
        deployment.run_orbital("cluster", "down")
        deployment.run_orbital("cluster", "up", "--only", nodes)

    restart_cluster("validator")
    deployment.create_client("operator-1", center=1002).submit_entries([create_telemetry(1, PACKET)])
    page.sign_in(deployment)
    row = "#centers tbody tr:nth-child(2)"
    lag = f"{row} [data-label='Root lag']"
    page.expect_text(lag, " h")
    restart_cluster("validator-1001,gateway,satellite,emulator")
    deployment.replace_validators(1002)
    restart_cluster("validator,gateway")
    page.wait_until(lambda: page.get_text(row).split()[:3] == ["1002", "1", "accepting"], "the new epoch")
    assert re.search(r"\d [hd]\b", page.wait_until(lambda: page.get_text(lag).replace("unknown", ""), "a root lag"))
