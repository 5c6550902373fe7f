"""Creates the same fleet on every machine, starts its nodes and clients, and upgrades it."""

import json
import os
import random
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from machine import (
    ADDED_CENTER,
    CENTERS,
    Argument,
    Machine,
    Table,
    list_center_nodes,
    read_toml,
    replace_file,
    write_key,
    write_toml,
)

SUBMITTER_COUNT = 16
# Principals are numbered from 1 in this order. A hacked center has the key of number 5.
PRINCIPALS = {
    "operator-1": "operator,approver",
    "operator-2": "operator,approver",
    "auditor": "auditor",
    "relay": "relay",
    "colluder": "operator",
    "administrator": "operator,approver",
    "planner": "planner",
    **dict.fromkeys(["mission-gate", "python", "python-durable", "unrecorded"], "submitter"),
    **{f"submitter-{number}": "submitter" for number in range(1, 2 * SUBMITTER_COUNT + 1)},
}
GOVERNING_CENTER = CENTERS[0]
COMMAND_INTERVAL_MS = 2000
SLOT_S = 600
PASS_S = 480
MIN_PASS_INTERVAL_S = 6000
PLAN_WALL_DURATION_S = 1500
PLANNER_HORIZON_S = 3 * 86400
# Scrubbers bypass the page cache. At their default rate, those of a whole fleet saturate a disk and stall every fsync.
MACHINE_SCRUB_BYTES_PER_S = 16 << 20
# Offsets for `Machine.get_port`.
ADDED_CENTER_PORT = 0
ADDED_SATELLITE_PORT = 8
HTTP_PORT = 10
GATE_INPUT_PORT = 20
GATE_OUTPUT_PORT = 30
BRANCH_PORT = 40


def write_plans(machine: Machine) -> None:
    """Writes random opportunities and a plan that books some. The files `grown-*` include the added nodes."""
    options = machine.options
    generator = random.Random(0)
    satellites = range(1, options.satellite_count + 2)
    centers = [*CENTERS, ADDED_CENTER]
    next_start_s = {satellite: generator.randrange(MIN_PASS_INTERVAL_S) for satellite in satellites}
    passes: dict[str, list[tuple[int, int, int]]] = {"opportunities": [], "plan": []}
    for start_s in range(0, PLAN_WALL_DURATION_S * options.speed + PLANNER_HORIZON_S, SLOT_S):
        for satellite, center in zip(generator.sample(satellites, len(centers)), centers, strict=True):
            passes["opportunities"].append((start_s, satellite, center))
            if start_s >= next_start_s[satellite] and (center != ADDED_CENTER or satellite == satellites[-1]):
                passes["plan"].append((start_s, satellite, center))
                next_start_s[satellite] = start_s + MIN_PASS_INTERVAL_S
    for name, grown in passes.items():
        initial = [item for item in grown if item[1] != satellites[-1] and item[2] != ADDED_CENTER]
        for file_name, items in [(f"{name}.ionrc", initial), (f"grown-{name}.ionrc", grown)]:
            lines = (
                f"a contact +{start_s} +{start_s + PASS_S} {sender} {receiver} 2000\n"
                for start_s, satellite, center in items
                for sender, receiver in [(satellite, center), (center, satellite)]
            )
            replace_file(options.directory / file_name, "".join(lines))


def create_fleet(machine: Machine) -> None:
    options = machine.options
    write_plans(machine)
    machine.run_orbital(
        *["cluster", "init", "--plan=plan.ionrc", "--link-loss=0.02"],
        f"--satellite-count={options.satellite_count}",
        f"--speed={options.speed / options.time_scale:g}",
        f"--first-port={options.first_port}",
        f"--insecure-key-seed={machine.key_seed}",
        f"--mission-start-unix-ms={options.start_unix_s * 1000}",
        *[f"--principal={name}={roles}" for name, roles in PRINCIPALS.items()],
        *([] if options.upgrade_from else ["--opportunities=opportunities.ionrc"]),
        f"--finality={options.finality}",
        *options.init_options,
        binary=options.upgrade_from,
    )
    addresses = read_toml(machine.cluster / "cluster.toml")["processes"]
    satellite = options.satellite_count + 1
    for node, port, names, neighbors in [
        (ADDED_CENTER, ADDED_CENTER_PORT, list_center_nodes(ADDED_CENTER), list_center_nodes(CENTERS[1])),
        (satellite, ADDED_SATELLITE_PORT, [f"satellite-{satellite}"], ["satellite-1"]),
    ]:
        placements = []
        for name, neighbor in zip(names, neighbors, strict=True):
            write_key(machine.cluster / name / "secret.key", f"{machine.key_seed} {name}")
            placements.append(f"--placement={name}={addresses[neighbor].rpartition(':')[0]}")
        machine.run_orbital("cluster", "add", node, f"--first-port={machine.get_port(port)}", *placements)
    shutil.copy(options.directory / "grown-plan.ionrc", machine.cluster / "actual.ionrc")
    machine.read_placement()
    for name in [*addresses, "governance", "clients"]:
        write_key(machine.cluster / name / "next.key", f"{machine.key_seed} next {name}")
    for name in machine.list_local_nodes("satellite", "gateway"):
        machine.set_node_options([name], log_directory=str(machine.create_output_path("cluster", name, "logs")))
    limit_scrub_rates(machine)
    for name in ["genesis.json", "clock.toml", "plan.ionrc"]:
        shutil.copy(machine.cluster / name, machine.create_output_path("cluster", name))
    os.sync()


def limit_scrub_rates(machine: Machine) -> None:
    names = machine.list_local_nodes("validator")

    def limit_rate(config: Table) -> None:
        config["scrub_bytes_per_s"] = min(config["scrub_bytes_per_s"], MACHINE_SCRUB_BYTES_PER_S // len(names))

    machine.update_configs(names, limit_rate)


def list_satellites(machine: Machine) -> list[str]:
    return [f"satellite-{number}" for number in range(1, machine.options.satellite_count + 1)]


def list_initial_nodes(machine: Machine) -> list[str]:
    return [*(name for center in CENTERS for name in list_center_nodes(center)), *list_satellites(machine)]


def has_all_nodes(machine: Machine) -> bool:
    nodes = list_initial_nodes(machine)
    return machine.select_local(nodes) == nodes


def start_fleet(machine: Machine) -> None:
    names = ["emulator", *list_initial_nodes(machine), "planner-1", "planner-2"]
    machine.start_nodes(names, binary=machine.options.upgrade_from)


def get_service_address(machine: Machine, port_offset: int, center: int) -> str:
    return f"127.0.0.1:{machine.get_port(port_offset + CENTERS.index(center))}"


def start_services(machine: Machine, center: int) -> None:
    orbital = machine.options.orbital
    config_path = machine.options.directory / f"mission-gate-{center}.toml"
    port = {
        "satellite": 2,
        "input": {"udp": get_service_address(machine, GATE_INPUT_PORT, center)},
        "output": {"udp": get_service_address(machine, GATE_OUTPUT_PORT, center)},
    }
    write_toml(config_path, {"version": 1, "telemetry": [port]})
    for subcommand, principal, option in [
        ("serve", "relay", f"--listen={get_service_address(machine, HTTP_PORT, center)}"),
        ("mission-gate", "mission-gate", f"--config={config_path}"),
    ]:
        profile_path = write_profile(machine, principal, center)
        machine.start_process(f"{subcommand}-{center}", orbital, subcommand, option, "--profile", profile_path)


def write_profile(machine: Machine, principal: str, center: int, **overrides: object) -> Path:
    """Writes a profile that has its own data directory, as it would on a machine of that center."""
    directory = machine.cluster / "clients" / principal
    profile = read_toml(directory / "profile.toml") | {"center": center, "data_directory": f"data-{center}"}
    path = directory / f"profile-{center}.toml"
    write_toml(path, profile | overrides)
    return path


def start_recorder(machine: Machine, name: str, center: int, duration_s: int, *options: Argument) -> None:
    machine.start_process(
        f"recorder-{name}",
        machine.options.promise_check,
        *["record", "--cluster=cluster", f"--center={center}"],
        f"--output={machine.create_output_path('records', f'{name}.jsonl')}",
        f"--duration-s={duration_s * machine.options.time_scale}",
        f"--command-interval-ms={COMMAND_INTERVAL_MS * machine.options.time_scale}",
        *options,
    )


def start_recorders(machine: Machine, center: int, restored_satellites: list[int]) -> None:
    """Their load lasts until `stop_load`."""
    options = machine.options
    http_address = get_service_address(machine, HTTP_PORT, center)
    # The last reads follow the timeout.
    timeout_option = f"--settle-timeout-s={options.settle_s * options.time_scale * 3 // 4}"
    divisor_option = f"--sampling-divisor={options.sampling_divisor}"
    start_recorder(
        *(machine, str(center), center, PLAN_WALL_DURATION_S),
        timeout_option,
        divisor_option,
        f"--rate={options.rate}",
        f"--restored-satellites={','.join(map(str, restored_satellites))}",
        f"--http-address={http_address}",
        f"--gate-input={get_service_address(machine, GATE_INPUT_PORT, center)}",
        f"--gate-output={get_service_address(machine, GATE_OUTPUT_PORT, center)}",
    )
    machine.start_process(
        f"recorder-python-{center}",
        options.client_python,
        Path(__file__).with_name("python_recorder.py"),
        *["--cluster=cluster", timeout_option, divisor_option],
        f"--center={center}",
        f"--url=http://{http_address}",
        f"--durable-profile={write_profile(machine, 'python-durable', center)}",
        f"--duration-s={PLAN_WALL_DURATION_S * options.time_scale}",
        f"--output={machine.create_output_path('python-records', f'python-{center}.jsonl')}",
    )


def stop_load(machine: Machine) -> None:
    names = [f"recorder-{prefix}{center}" for prefix in ["", "python-"] for center in CENTERS]
    machine.send_signal(names, signal.SIGTERM)


def run_governance(machine: Machine, subcommand: str, *arguments: Argument) -> None:
    """Repeats the call while the governing center is down. A long --timeout would be spent on each dead center too."""
    options = ["--as=administrator", f"--center={GOVERNING_CENTER}", "--void-commands"]
    deadline_s = machine.get_time_s() + machine.options.settle_s
    while True:
        try:
            machine.run_orbital("governance", subcommand, *options, *arguments)
            return
        except RuntimeError as error:
            cause = str(error).rpartition("error: ")[2]
            is_center_down = "gave no verifiable answer" in cause or "no receipt within" in cause
            if not is_center_down or machine.get_time_s() > deadline_s:
                raise
            machine.print_progress(f"repeating `governance {subcommand}`: {cause[:200]}")


def apply_operation(machine: Machine, name: str, *actions: Sequence[Argument]) -> None:
    """Drafts, signs and submits a governance operation, and waits until it is in effect."""
    path = f"{name}.json"
    for action in actions:
        run_governance(machine, "draft", path, *action)
    for number in [1, 2]:
        key_option = f"--key=cluster/governance/governor-{number}.key"
        machine.run_orbital("governance", "sign", path, key_option, "--genesis=cluster/genesis.json", "--void-commands")
    machine.print_progress(f"operation {name} is signed")
    run_governance(machine, "submit", path, "--wait")
    machine.print_progress(f"operation {name} is in effect")


def write_released_data(machine: Machine, center: int, duration_s: int) -> None:
    """Logs a burn and operator actions with the released binary."""
    if not machine.has_clients(center):
        return
    end_s = machine.get_time_s() + duration_s

    def run_client(principal: str, *arguments: Argument) -> str:
        options = [f"--profile={write_profile(machine, principal, center)}", "--timeout=60s", "--json"]
        return machine.run_orbital(*arguments, *options, binary=machine.options.upgrade_from)

    order = [f"--satellite={CENTERS.index(center) + 1}", "--apid=99", "--data=01"]
    command = json.loads(run_client("colluder", "command", "issue", *order))["id"]
    run_client("administrator", "command", "approve", command)
    while machine.get_time_s() < end_s:
        run_client("unrecorded", "submit", "action", f"released {machine.get_time_s()}")
        time.sleep(0.5)


def upgrade_ground(machine: Machine) -> None:
    for names in [["emulator"], *map(list_center_nodes, CENTERS)]:
        machine.stop_processes(names)
        machine.start_nodes(names)
        time.sleep(1)


def upgrade_satellites(machine: Machine) -> None:
    satellites = list_satellites(machine)
    for name in satellites:
        if machine.select_local([name]):
            machine.stop_processes([name])
            stand_ins = 'flight_software = true\ncounter_directory = "../counters"\n'
            replace_file(machine.cluster / name / "stand-ins.toml", stand_ins)
            machine.start_nodes([name])
        time.sleep(10 / len(satellites))


def enable_format(machine: Machine) -> None:
    if not machine.has_clients(GOVERNING_CENTER):
        return
    query = ["governance", "versions", "--as=administrator", "--timeout=60s", "--json"]
    while any((item["version"] or 0) < 6 for item in json.loads(machine.run_orbital(*query))):
        time.sleep(2)
    apply_operation(machine, "format", ["enable-format"])
