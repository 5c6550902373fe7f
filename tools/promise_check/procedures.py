"""Faults of whole centers or of the fleet, and governance. Recovery follows the steps of the manual."""

import itertools
import json
import shutil
from pathlib import Path

import fleet
from faults import START_DURATION_MS, keep_stopped, restart_in_turn, run_subcommand, wipe_nodes
from fleet import GOVERNING_CENTER, apply_operation
from machine import (
    ADDED_CENTER,
    CENTERS,
    Argument,
    Machine,
    Table,
    get_number,
    list_center_nodes,
    list_validators,
    read_toml,
    replace_file,
    write_key,
    write_toml,
)

DICTIONARY_PATH = Path(__file__).resolve().parents[2] / "docs/example-dictionary.xml"
OVERLOAD_FACTOR = 50


def change_tables(machine: Machine) -> None:
    """Revokes one key of the load, and changes every table of the registry that names no node."""
    if not machine.has_clients(GOVERNING_CENTER):
        return
    directory = machine.options.directory
    parameters = json.loads((machine.cluster / "genesis.json").read_text())["registry"]["parameters"]
    parameters["max_command_validity_ms"] -= 1
    write_toml(directory / "parameters.toml", parameters)
    rules = [{"apid": apid, "offset": 0, "pattern_hex": ""} for apid in [16, 17]]
    write_toml(directory / "hazards.toml", {"routine": rules})
    principal_keys = machine.export_public_keys(["clients"], "next.key")
    apply_operation(
        machine,
        "tables",
        ["set-principal", len(fleet.PRINCIPALS) + 1, *principal_keys, "--name=added", "--roles=operator"],
        ["revoke-principal", list(fleet.PRINCIPALS).index(f"submitter-{fleet.SUBMITTER_COUNT}") + 1],
        ["set-hazard-table", "hazards.toml"],
        ["set-dictionary", DICTIONARY_PATH],
        ["set-parameters", "parameters.toml"],
    )
    key_files = ["governor-1.key", "governor-2.key", "next.key"]
    keys = [machine.export_public_keys(["governance"], file_name)[0] for file_name in key_files]
    apply_operation(machine, "governance-keys", ["set-governance-keys", "--threshold=2", *keys])


def rotate_keys(machine: Machine, center: int, satellite: str) -> None:
    gateway, *validators = list_center_nodes(center)
    names = [satellite, gateway, *validators[5:]]
    machine.set_node_options(names, next_key="next.key")
    restart_in_turn(machine, names, 4)
    if machine.has_clients(GOVERNING_CENTER):
        satellite_key, gateway_key, *validator_keys = machine.export_public_keys(names, "next.key")
        apply_operation(
            machine,
            "rotation",
            ["set-satellite", get_number(satellite), satellite_key],
            ["set-gateway", center, gateway_key],
            ["replace-validators", center, *machine.export_public_keys(validators[:5]), *validator_keys],
        )


def add_and_retire_nodes(machine: Machine) -> None:
    satellite = machine.options.satellite_count + 1
    names = [f"satellite-{satellite}", *list_center_nodes(ADDED_CENTER)]
    machine.start_nodes(names)
    for name in machine.list_local_nodes("planner"):
        path = machine.cluster / name / read_toml(machine.get_config_path(name))["opportunities"]
        replace_file(path, (machine.options.directory / "grown-opportunities.ionrc").read_text())
    if not machine.has_clients(GOVERNING_CENTER):
        return
    satellite_key, *center_keys = machine.export_public_keys(names)
    apply_operation(
        machine,
        "growth",
        ["add-center", ADDED_CENTER, *center_keys],
        ["set-satellite", satellite, satellite_key],
        ["set-contact-plan", "grown-plan.ionrc"],
    )
    machine.run_orbital("submit", "action", "added", "--as=unrecorded", f"--center={ADDED_CENTER}", "--timeout=60s")
    apply_retirement(machine, ["retire-satellite", satellite], ["retire-center", ADDED_CENTER])


def apply_retirement(machine: Machine, *actions: list[Argument]) -> None:
    """Drafts the retirement again whenever it is refused because of a concurrent operation."""
    deadline_s = machine.get_time_s() + machine.options.settle_s
    for number in itertools.count(1):
        try:
            return apply_operation(machine, f"retirement-{number}", *actions)
        except RuntimeError as error:
            is_concurrent = "another operation" in str(error) or "pending_operation_count" in str(error)
            if not is_concurrent or machine.get_time_s() > deadline_s:
                raise
            machine.print_progress(f"retirement {number} is refused: {error}")
        machine.sleep_for(2)


def readmit_satellites(machine: Machine, names: list[str], delay_s: float) -> None:
    wipe_nodes(machine, names)
    machine.sleep_for(delay_s)
    if machine.has_clients(GOVERNING_CENTER):
        apply_operation(machine, "readmission", ["readmit-satellites"])


def restart_services(machine: Machine, center: int) -> None:
    if machine.has_clients(center):
        machine.stop_processes([f"serve-{center}", f"mission-gate-{center}"])
        machine.sleep_for(2)
        fleet.start_services(machine, center)


def overload_center(machine: Machine, center: int, duration_s: int) -> None:
    if machine.has_clients(center):
        options = [f"--rate={OVERLOAD_FACTOR * machine.options.rate}", f"--first-submitter={fleet.SUBMITTER_COUNT + 1}"]
        fleet.start_recorder(
            machine, "overload", center, duration_s, *options, "--max-batch-size=1024", "--no-commands"
        )


def stop_all_nodes(machine: Machine) -> None:
    machine.stop_processes(fleet.list_initial_nodes(machine))


def start_all_nodes(machine: Machine, outage_s: int, root_delay_s: int) -> None:
    """Ends an outage of all nodes. Half of the satellites follow `root_delay_s` later, so the root has no quorum."""
    now_ms = machine.get_unix_ms()
    second_ms = 1000 * machine.options.time_scale
    period = {"start_ms": now_ms - outage_s * second_ms, "end_ms": now_ms + START_DURATION_MS}
    late_satellites = fleet.list_satellites(machine)[::2]
    for name in machine.select_local(fleet.list_satellites(machine)):
        end_ms = period["end_ms"] + (root_delay_s * second_ms if name in late_satellites else 0)
        machine.declare_fault("satellite_outages", {**period, "satellite": get_number(name), "end_ms": end_ms})
    for center in filter(machine.has_clients, CENTERS):
        machine.declare_fault("center_outages", {**period, "center": center})
    if machine.has_clients(GOVERNING_CENTER):
        machine.declare_fault("root_outages", {"start_ms": now_ms, "end_ms": now_ms + root_delay_s * second_ms})
    machine.start_nodes(name for name in fleet.list_initial_nodes(machine) if name not in late_satellites)
    machine.sleep_for(root_delay_s)
    machine.start_nodes(late_satellites)


def replace_validators(
    machine: Machine, center: int, rekeyed_nodes: list[str], outage_start_ms: int, *other_actions: list[Argument]
) -> None:
    """The center's outage lasts until the operation is in effect."""
    gateway_key, *validator_keys = (
        machine.export_public_keys([name], "next.key" if name in rekeyed_nodes else "secret.key")[0]
        for name in list_center_nodes(center)
    )
    actions = [["set-gateway", str(center), str(gateway_key)]] if f"gateway-{center}" in rekeyed_nodes else []
    apply_operation(
        machine, f"replacement-{center}", *actions, ["replace-validators", center, *validator_keys], *other_actions
    )
    outage = {"center": center, "start_ms": outage_start_ms, "end_ms": machine.get_unix_ms()}
    machine.declare_fault("center_outages", outage)


def rebuild_nodes(machine: Machine, names: list[str]) -> None:
    with keep_stopped(machine, names):
        machine.wipe_disks(names)
        machine.set_node_options(names, key="next.key")
        machine.sleep_for(2)


def destroy_center(machine: Machine, center: int) -> None:
    start_ms = machine.get_unix_ms()
    rebuild_nodes(machine, list_center_nodes(center))
    if machine.has_clients(GOVERNING_CENTER):
        machine.declare_fault("destroyed_logs", {"log": {"center": center, "epoch": 0}, "time_ms": start_ms})
        replace_validators(machine, center, list_center_nodes(center), start_ms)
        apply_operation(machine, f"closing-{center}", ["close-epoch", center, 0])


def run_hacked_center(machine: Machine, center: int, strategy_duration_s: float) -> None:
    """The gateway signs with its validators' keys, and anchors a tree that nobody holds. All those keys are then replaced."""
    names = list_center_nodes(center)
    for name in machine.select_local(names[:1]):
        machine.declare_fault("hacked_centers", center)
        write_key(machine.cluster / name / "fleet.key", machine.key_seed)
    start_ms = machine.get_unix_ms()
    if machine.select_local(names[:1]):
        machine.declare_fault("withheld_logs", {"log": {"center": center, "epoch": 0}, "start_ms": start_ms})
    for strategy in ["hide", "flood", "delay"]:
        run_subcommand(machine, names[:1], strategy_duration_s, "byzantine", "gateway", f"--strategy={strategy}")
    with keep_stopped(machine, names):
        machine.set_node_options(names, key="next.key")
    if machine.has_clients(GOVERNING_CENTER):
        replace_validators(machine, center, names, start_ms, ["close-epoch", center, 0])


def start_second_branch(machine: Machine, center: int, twins: list[str], moved: list[str]) -> list[Table]:
    """Starts stopped validators on other ports and without gateways, `twins` on a copy of their disk."""
    addresses = read_toml(machine.cluster / "cluster.toml")["processes"]
    peers: dict[str, Table] = {}
    for name in twins + moved:
        address = f"{addresses[name].rpartition(':')[0]}:{machine.get_port(fleet.BRANCH_PORT + get_number(name))}"
        peers[name] = {"center": center, "number": get_number(name), "address": address}
    for name in machine.select_local(peers):
        config = read_toml(machine.get_config_path(name))
        others = [peer for other, peer in peers.items() if other != name]
        config.update(listen=peers[name]["address"], validators=others, gateways=[])
        if name in twins:
            config["node"]["data_directory"] = "twin-data"
            ignore_mirrors = shutil.ignore_patterns("mirror-*")
            shutil.copytree(
                machine.get_data_directory(name), machine.cluster / name / "twin-data", ignore=ignore_mirrors
            )
        path = machine.cluster / name / "branch.toml"
        write_toml(path, config | {"mirror": {"enabled": False}})
        machine.start_process(f"branch-{name}", machine.options.orbital, "validator", "--config", path)
    return list(peers.values())


def fork_center(machine: Machine, center: int, duration_s: float) -> None:
    """Validators 1 to 3 sign two branches. Only the branch that the recorders do not use sends anchors to the gateways."""
    start_ms = machine.get_unix_ms()
    start_s = machine.get_time_s()
    validators = list_validators(center)
    culprits = validators[:3]
    gateways = read_toml(machine.get_config_path(validators[0]))["gateways"]
    machine.stop_processes(validators)
    machine.update_configs(validators, lambda config: config.update(gateways=[]))
    peers = start_second_branch(machine, center, culprits, validators[5:])
    machine.start_nodes(validators[:5])
    if machine.has_clients(center):
        machine.declare_fault(
            "forks", {"log": {"center": center, "epoch": 0}, "culprits": [1, 2, 3], "start_ms": start_ms}
        )
        profile_path = fleet.write_profile(machine, "unrecorded", center, validators=peers, gateways=[])
        machine.run_orbital("submit", "action", "second branch", "--profile", profile_path, "--timeout=20s")
    # A validator that hears of a longer log before its first commit takes its disk for an old one, and stops.
    machine.sleep_until(start_s + duration_s / 2)
    for name in machine.select_local(culprits + validators[5:]):
        path = machine.cluster / name / "branch.toml"
        write_toml(path, read_toml(path) | {"gateways": gateways})
    machine.sleep_until(start_s + duration_s)
    machine.stop_processes(machine.list_processes("branch-") + validators)
    machine.update_configs(validators, lambda config: config.update(gateways=gateways))
    machine.start_nodes(validators[3:])
    rebuild_nodes(machine, culprits)
    if machine.has_clients(GOVERNING_CENTER):
        replace_validators(machine, center, culprits, start_ms)
