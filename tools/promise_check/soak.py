"""Runs a small fleet for a long time under load and random faults, with its archives in an S3 bucket.

    tools/with_s3_server.sh python3 tools/promise_check/soak.py --directory run --output-directory result

The checker compares the records with each center's log as restored from the bucket. The output directory also gets
samples.csv, and soak.svg with the memory, threads, disks and latency. The exit status is 1 after a violation, a failed step or a
process that exited by itself.
"""

import argparse
import json
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path

import faults
import fleet
import procedures
from machine import (
    Machine,
    Options,
    get_number,
    list_center_nodes,
    list_validators,
    read_toml,
    replace_file,
    write_toml,
)
from results import check_results, write_audit
from soak_plot import write_plot
from soak_samples import record_samples

CENTERS = [1001, 1002]
# The faults spare these, so that their memory shows a leak.
STABLE_PROCESSES = ["validator-1002-4", "gateway-1002", "serve-1002", "mission-gate-1002", "satellite-1"]
SATELLITE_COUNT = 7
SPEED = 120
SLOT_S = 1200
SEGMENT_BYTES = 8 << 20
FAULT_INTERVAL_S = (5, 40)
RECOVERY_TIMEOUT_S = 300
SETTLE_S = 900
VACUUM_INTERVAL_S = 60
# A validator uploads its newest receipt every 30 s.
UPLOAD_DURATION_S = 45


def parse_arguments() -> argparse.Namespace:
    target_directory = Path(__file__).resolve().parents[2] / "target/release"
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="receives the cluster and its data")
    parser.add_argument("--output-directory", type=Path, required=True, help="records, logs, report and plot")
    parser.add_argument("--orbital", type=Path, default=target_directory / "orbital")
    parser.add_argument("--promise-check", type=Path, default=target_directory / "promise-check")
    parser.add_argument("--duration-s", type=int, default=3600, help="the wall time of the load")
    parser.add_argument("--rate", type=int, default=500, help="entries per second and center")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults")
    parser.add_argument("--first-port", type=int, default=9000, help="the first of 110 ports")
    arguments = parser.parse_args()
    if "ORBITAL_TEST_S3_PID" not in os.environ:
        parser.error("ORBITAL_TEST_S3_PID is not set; run this through tools/with_s3_server.sh")
    if (arguments.directory / "cluster").exists() or arguments.output_directory.exists():
        parser.error(f"{arguments.directory}/cluster and {arguments.output_directory} must not exist")
    return arguments


def list_all_validators() -> list[str]:
    return [name for center in CENTERS for name in list_validators(center)]


def get_archive_location(name: str) -> str:
    return f"s3://{os.environ['ORBITAL_TEST_S3_BUCKET']}/{name}"


def create_fleet(machine: Machine, duration_s: int) -> None:
    """Each center meets one satellite after the other."""
    options = machine.options
    lines = []
    for slot in range(2 * (duration_s + SETTLE_S) * SPEED // SLOT_S):
        for index, center in enumerate(CENTERS):
            satellite = 1 + (slot + 3 * index) % SATELLITE_COUNT
            period = f"+{slot * SLOT_S} +{(slot + 1) * SLOT_S - 60}"
            lines += [
                f"a contact {period} {satellite} {center} 2000\n",
                f"a contact {period} {center} {satellite} 2000\n",
            ]
    replace_file(options.directory / "plan.ionrc", "".join(lines))
    machine.run_orbital(
        *["cluster", "init", "--plan=plan.ionrc", "--link-loss=0.02", f"--speed={SPEED}"],
        f"--satellite-count={SATELLITE_COUNT}",
        f"--center-count={len(CENTERS)}",
        f"--first-port={options.first_port}",
        f"--mission-start-unix-ms={options.start_unix_s * 1000}",
        f"--archive={get_archive_location('')}",
        *[f"--principal={name}={roles}" for name, roles in fleet.PRINCIPALS.items()],
    )
    machine.read_placement()
    for name in list_all_validators():
        config = read_toml(machine.get_config_path(name))
        archive = {"location": get_archive_location(name), "retained_bytes": SEGMENT_BYTES}
        write_toml(machine.get_config_path(name), config | {"segment_bytes": SEGMENT_BYTES, "archive": archive})
    for name in machine.list_local_nodes("satellite", "gateway"):
        machine.set_node_options([name], log_directory=str(machine.create_output_path("cluster", name, "logs")))
    for name in ["genesis.json", "clock.toml", "plan.ionrc"]:
        shutil.copy(machine.cluster / name, machine.create_output_path("cluster", name))


def start_clients(machine: Machine, center: int, duration_s: int) -> None:
    fleet.start_services(machine, center)
    fleet.start_recorder(
        *(machine, str(center), center, duration_s),
        f"--settle-timeout-s={SETTLE_S // 2}",
        "--sampling-divisor=10",
        f"--rate={machine.options.rate}",
        f"--http-address={fleet.get_service_address(machine, fleet.HTTP_PORT, center)}",
        f"--gate-input={fleet.get_service_address(machine, fleet.GATE_INPUT_PORT, center)}",
        f"--gate-output={fleet.get_service_address(machine, fleet.GATE_OUTPUT_PORT, center)}",
    )


def pause_archive(machine: Machine, duration_s: float) -> None:
    server_id = int(os.environ["ORBITAL_TEST_S3_PID"])
    os.kill(server_id, signal.SIGSTOP)
    try:
        machine.sleep_for(duration_s)
    finally:
        os.kill(server_id, signal.SIGCONT)


def vacuum_archive(stop_event: threading.Event) -> None:
    """SeaweedFS would keep replaced and deleted objects for a quarter of an hour, and validators replace several each second."""
    while not stop_event.wait(VACUUM_INTERVAL_S):
        port = int(os.environ["ORBITAL_TEST_S3_MASTER_PORT"])
        with closing(HTTPConnection("127.0.0.1", port, timeout=VACUUM_INTERVAL_S)) as connection, suppress(OSError):
            connection.request("GET", "/vol/vacuum?garbageThreshold=0.3")
            connection.getresponse().read()


def draw_fault(machine: Machine, generator: random.Random) -> tuple[str, Callable[[], None]]:
    center = generator.choice(CENTERS)
    validators = generator.sample([name for name in list_validators(center) if name not in STABLE_PROCESSES], 2)
    validator = validators[:1]
    satellite = [f"satellite-{generator.randint(2, SATELLITE_COUNT)}"]
    gateway = [f"gateway-{CENTERS[0]}"]
    duration_s = generator.randint(1, 20)
    choices: dict[str, Callable[[], None]] = {
        f"restart {validators}": lambda: faults.restart_nodes(machine, validators, duration_s),
        f"pause {validators}": lambda: faults.pause_nodes(machine, validators, duration_s),
        f"slow {validator}": lambda: faults.throttle_nodes(machine, validator, duration_s),
        f"empty-disk {validator}": lambda: faults.wipe_nodes(machine, validator),
        f"old-disk {validator}": lambda: faults.roll_back_disks(machine, validator, 3 * duration_s),
        f"bit-flip {validator}": lambda: faults.flip_bits(machine, validator, 3),
        f"restart center {CENTERS[0]}": lambda: faults.restart_center(machine, CENTERS[0], duration_s / 4),
        f"restart {gateway}": lambda: faults.restart_nodes(machine, gateway, duration_s),
        f"empty-disk {gateway}": lambda: faults.wipe_nodes(machine, gateway),
        f"restart {satellite}": lambda: faults.restart_nodes(machine, satellite, duration_s),
        f"restart services {CENTERS[0]}": lambda: procedures.restart_services(machine, CENTERS[0]),
        "pause archive": lambda: pause_archive(machine, 3 * duration_s),
    }
    return generator.choice(list(choices.items()))


def wait_for_validators(machine: Machine) -> None:
    """A further fault may follow only once every validator votes again."""
    end_s = machine.get_time_s() + RECOVERY_TIMEOUT_S
    arguments = ["status", "--profile=cluster/clients/auditor/profile.toml"]
    while True:
        statuses = map(json.loads, machine.run_orbital(*arguments, binary=machine.options.promise_check).splitlines())
        ready = {f"validator-{item['log']['center']}-{item['validator']}" for item in statuses if item["is_ready"]}
        unready = sorted(set(list_all_validators()) - ready)
        if not unready:
            return
        if machine.get_time_s() > end_s:
            raise RuntimeError(f"{unready} are not ready after {RECOVERY_TIMEOUT_S} s")
        time.sleep(1)


def apply_faults(machine: Machine, generator: random.Random, end_s: float) -> list[float]:
    """Returns the start of each fault. The first one that fails ends them, since the next could exceed the fault model."""
    start_times_s = []
    while (start_s := machine.get_time_s() + generator.uniform(*FAULT_INTERVAL_S)) < end_s:
        machine.sleep_until(start_s)
        name, apply_fault = draw_fault(machine, generator)
        machine.print_progress(name)
        start_times_s.append(start_s)
        try:
            apply_fault()
            wait_for_validators(machine)
        except (OSError, RuntimeError) as error:
            machine.report_error(f"{name} failed: {error}")
            break
    return start_times_s


def collect_results(machine: Machine, load_end_ms: int) -> None:
    for name in list_all_validators():
        source = [str(machine.get_data_directory(name)), f"--archive={get_archive_location(name)}"]
        try:
            arguments = ["fingerprint", *source, f"--validator={get_number(name)}"]
            fingerprints = machine.run_orbital(*arguments, binary=machine.options.promise_check)
            machine.create_output_path("fingerprints", f"{name}.jsonl").write_text(fingerprints)
            write_audit(machine, name, *source)
            write_audit(machine, f"archive-{name}", get_archive_location(name), complete_until_ms=load_end_ms)
        except RuntimeError as error:
            machine.report_error(f"cannot collect {name}: {error}")
    for center in CENTERS:
        name = list_validators(center)[0]
        config = read_toml(machine.get_config_path(name))
        del config["archive"], config["archive_group"]
        config["node"]["data_directory"] = str(machine.create_output_path("stores", name))
        config_path = machine.get_config_path(name).with_name("restored.toml")
        write_toml(config_path, config)
        machine.run_orbital("store", "restore", "--config", config_path, "--from", get_archive_location(name))


def run_soak(machine: Machine, duration_s: int, seed: int) -> None:
    create_fleet(machine, duration_s)
    nodes = [name for center in CENTERS for name in list_center_nodes(center)]
    machine.start_nodes(["emulator", *nodes, *fleet.list_satellites(machine)])
    wait_for_validators(machine)
    for center in CENTERS:
        start_clients(machine, center, duration_s)
    load_end_s = machine.get_time_s() + duration_s
    load_end_ms = machine.get_unix_ms() + duration_s * 1000
    stop_event = threading.Event()
    sampler = threading.Thread(target=record_samples, args=(machine, stop_event), daemon=True)
    sampler.start()
    threading.Thread(target=vacuum_archive, args=(stop_event,), daemon=True).start()
    fault_times_s = apply_faults(machine, random.Random(seed), load_end_s - 60)
    # The last reads of a recorder sample the whole run.
    while machine.list_processes("recorder") and machine.get_time_s() < load_end_s + SETTLE_S + duration_s:
        time.sleep(1)
        machine.reap_processes()
    stop_event.set()
    sampler.join()
    for name in machine.list_processes("recorder"):
        machine.report_error(f"{name} has not finished")
    machine.stop_processes(set(machine.list_processes()) - set(list_all_validators()))
    time.sleep(UPLOAD_DURATION_S)
    # A killed validator would have its newest entries in its write-ahead log only, which the checker does not read.
    machine.stop_processes(list_all_validators(), signal.SIGTERM)
    write_plot(machine.output, machine.options.start_unix_s, STABLE_PROCESSES, fault_times_s)
    collect_results(machine, load_end_ms)


def main() -> int:
    arguments = parse_arguments()
    options = Options(
        directory=arguments.directory.absolute(),
        output_directory=arguments.output_directory.absolute(),
        orbital=arguments.orbital.absolute(),
        promise_check=arguments.promise_check.absolute(),
        upgrade_from=None,
        client_python=Path(sys.executable),
        host="127.0.0.1",
        start_unix_s=int(time.time()),
        first_port=arguments.first_port,
        satellite_count=SATELLITE_COUNT,
        finality="two-phase",
        speed=SPEED,
        time_scale=1,
        rate=arguments.rate,
        sampling_divisor=1,
        settle_s=SETTLE_S,
        only=[],
        init_options=[],
    )
    machine = Machine(options)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run_soak(machine, arguments.duration_s, arguments.seed)
    finally:
        machine.close_machine()
    return int(not check_results(options.promise_check, options.output_directory))


if __name__ == "__main__":
    sys.exit(main())
