"""Faults of single nodes. Every machine calls each function at the same time, and acts on its own nodes."""

import random
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

from machine import Argument, Machine, get_number, list_validators, replace_file
from results import write_audit

# The time within which a started process is assumed to be running.
START_DURATION_MS = 1000
# A validator syncs its log about every 2 s, and a backup holds what is synced.
MAX_BACKUP_LAG_MS = 5000


@contextmanager
def declare_satellite_fault(
    machine: Machine, key: str, names: list[str], start_ms: int | None = None
) -> Iterator[None]:
    start_ms = machine.get_unix_ms() if start_ms is None else start_ms
    yield
    end_ms = machine.get_unix_ms() + START_DURATION_MS
    for name in set(names) & set(machine.list_local_nodes("satellite")):
        machine.declare_fault(key, {"satellite": get_number(name), "start_ms": start_ms, "end_ms": end_ms})


@contextmanager
def declare_center_outage(machine: Machine, center: int) -> Iterator[None]:
    start_ms = machine.get_unix_ms()
    yield
    if machine.has_clients(center):
        machine.declare_fault(
            "center_outages", {"center": center, "start_ms": start_ms, "end_ms": machine.get_unix_ms()}
        )


@contextmanager
def keep_stopped(machine: Machine, names: list[str], *subcommand: Argument) -> Iterator[None]:
    """Kills the nodes, and afterwards starts them with `subcommand`, by default their role."""
    with declare_satellite_fault(machine, "satellite_outages", names):
        machine.stop_processes(names)
        yield
        machine.start_nodes(names, *subcommand)


def restart_nodes(machine: Machine, names: list[str], duration_s: float = 0) -> None:
    with keep_stopped(machine, names):
        machine.sleep_for(duration_s)


def restart_in_turn(machine: Machine, names: list[str], total_duration_s: float) -> None:
    start_s = machine.get_time_s()
    interval_s = total_duration_s / len(names)
    for index, name in enumerate(names):
        machine.sleep_until(start_s + index * interval_s)
        restart_nodes(machine, [name], interval_s / 2)


def pause_nodes(machine: Machine, names: list[str], duration_s: float) -> None:
    with declare_satellite_fault(machine, "satellite_outages", names):
        machine.send_signal(names, signal.SIGSTOP)
        machine.sleep_for(duration_s)
        machine.send_signal(names, signal.SIGCONT)


def throttle_nodes(machine: Machine, names: list[str], duration_s: float) -> None:
    """Lets the nodes run for a fifth of the time."""
    end_s = machine.get_time_s() + duration_s
    while machine.get_time_s() < end_s:
        pause_nodes(machine, names, 0.08)
        time.sleep(0.02)


def pause_quorum(machine: Machine, center: int, duration_s: float) -> None:
    with declare_center_outage(machine, center):
        pause_nodes(machine, list_validators(center, [1, 2, 3]), duration_s)


def restart_center(machine: Machine, center: int, duration_s: float) -> None:
    with declare_center_outage(machine, center):
        restart_nodes(machine, list_validators(center), duration_s)


def offset_clocks(machine: Machine, names: list[str], offset_ms: int, duration_s: float) -> None:
    with declare_satellite_fault(machine, "clock_faults", names):
        with keep_stopped(machine, names):
            machine.set_node_options(names, clock_offset_ms=offset_ms)
        machine.sleep_for(duration_s)
        with keep_stopped(machine, names):
            machine.set_node_options(names, clock_offset_ms=0)


def wait_for_execution(machine: Machine, name: str, timeout_s: float) -> None:
    """Returns as soon as a satellite has executed a command, so that a kill precedes the downlink of the outcome."""
    path = machine.output / "cluster" / name / "logs/executions.jsonl"
    if not path.exists():
        return
    initial_size = path.stat().st_size
    end_s = machine.get_time_s() + timeout_s
    while path.stat().st_size == initial_size and machine.get_time_s() < end_s:
        time.sleep(0.001)


def roll_back_disks(machine: Machine, names: list[str], age_s: float) -> None:
    names = machine.select_local(names)
    with declare_satellite_fault(machine, "disk_losses", names):
        with keep_stopped(machine, names):
            for name in names:
                shutil.copytree(machine.get_data_directory(name), machine.cluster / name / "old-data")
        machine.sleep_for(age_s)
        for name in names:
            wait_for_execution(machine, name, 10 / len(names))
            with keep_stopped(machine, [name]):
                shutil.rmtree(machine.get_data_directory(name))
                (machine.cluster / name / "old-data").rename(machine.get_data_directory(name))


def wipe_nodes(machine: Machine, names: list[str]) -> None:
    with declare_satellite_fault(machine, "disk_losses", names, start_ms=0), keep_stopped(machine, names):
        machine.wipe_disks(names)


def flip_bits(machine: Machine, names: list[str], bit_count: int) -> None:
    """Damages the files of running nodes, and restarts them later."""
    for name in machine.select_local(names):
        generator = random.Random(f"{machine.key_seed} {name}")
        with declare_satellite_fault(machine, "satellite_outages", [name]):
            machine.send_signal([name], signal.SIGSTOP)
            time.sleep(0.05)
            paths = sorted(machine.get_data_directory(name).rglob("*"))
            paths = [path for path in paths if path.is_file() and path.stat().st_size > 0]
            for path in generator.choices(paths, k=bit_count):
                with path.open("r+b") as file:
                    offset = file.seek(generator.randrange(path.stat().st_size))
                    value = file.read(1)[0] ^ (1 << generator.randrange(8))
                    file.seek(offset)
                    file.write(bytes([value]))
                machine.print_progress(f"flipped a bit at offset {offset} of {path.relative_to(machine.cluster)}")
            machine.send_signal([name], signal.SIGCONT)
    machine.sleep_for(10)
    restart_nodes(machine, names)


def run_subcommand(machine: Machine, names: list[str], duration_s: float, *subcommand: Argument) -> None:
    with keep_stopped(machine, names, *subcommand):
        pass
    machine.sleep_for(duration_s)
    restart_nodes(machine, names)


def run_byzantine_satellites(machine: Machine, names: list[str], duration_s: float) -> None:
    for name in machine.select_local(names):
        machine.declare_fault("byzantine_satellites", get_number(name))
    run_subcommand(machine, names, duration_s, "byzantine", "satellite")


def run_byzantine_validators(machine: Machine, center: int, numbers: list[int], duration_s: float) -> None:
    names = list_validators(center, numbers)
    for name in machine.select_local(names):
        machine.declare_fault("byzantine_validators", [center, get_number(name)])
    replace_file(machine.options.directory / "trigger", "")
    run_subcommand(machine, names, duration_s, "byzantine-validator", "--trigger-file=trigger")


def enable_archives(machine: Machine, names: list[str]) -> None:
    archive = {"location": "archive", "retained_bytes": 0}
    for name in machine.select_local(names):
        machine.run_orbital("store", "init", machine.cluster / name / "archive")
    machine.update_configs(names, lambda config: config.update(archive=archive))
    restart_in_turn(machine, names, 2 * len(names))


def restore_from_backup(machine: Machine, name: str, age_s: float) -> None:
    if not machine.select_local([name]):
        return
    backup = machine.cluster / name / "backup"
    machine.run_orbital("store", "init", backup)
    complete_until_ms = machine.get_unix_ms() - MAX_BACKUP_LAG_MS
    machine.run_orbital("store", "backup", "--config", machine.get_config_path(name), "--to", backup)
    write_audit(machine, f"backup-{name}", backup, complete_until_ms=complete_until_ms)
    machine.sleep_for(age_s)
    with keep_stopped(machine, [name]):
        machine.wipe_disks([name])
        machine.run_orbital("store", "restore", "--config", machine.get_config_path(name), "--from", backup)
    shutil.rmtree(backup)
