"""Samples the resources of a soak's processes. It needs Linux."""

import contextlib
import csv
import os
import threading
from pathlib import Path

from machine import Machine

INTERVAL_S = 10
COLUMNS = ["time_s", "process", "memory_mib", "thread_count", "descriptor_count", "cpu_s", "disk_mib"]
ARCHIVE_PROCESS = "s3-server"


def measure_directory_mib(directory: Path) -> float:
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += Path(parent, name).stat().st_size
    return round(byte_count / 2**20, 1)


def measure_process(process_id: int) -> list[float]:
    """Returns the values from `memory_mib` to `cpu_s`. The memory is the anonymous part of the resident set."""
    directory = Path("/proc", str(process_id))
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    user_ticks, system_ticks = (directory / "stat").read_text().rpartition(") ")[2].split()[11:13]
    return [
        round(int(status["RssAnon"].split()[0]) / 1024, 1),
        int(status["Threads"]),
        len(list((directory / "fd").iterdir())),
        (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK"),
    ]


def find_data_directory(machine: Machine, name: str) -> Path:
    if name == ARCHIVE_PROCESS:
        return Path(os.environ["ORBITAL_TEST_S3_DIRECTORY"])
    subcommand, _, center = name.rpartition("-")
    principal = {"serve": "relay", "mission-gate": "mission-gate"}.get(subcommand)
    return machine.cluster / "clients" / principal / f"data-{center}" if principal else machine.get_data_directory(name)


def record_samples(machine: Machine, stop_event: threading.Event) -> None:
    with machine.create_output_path("samples.csv").open("w", newline="", buffering=1) as file:
        writer = csv.writer(file)
        writer.writerow(COLUMNS)
        while not stop_event.wait(INTERVAL_S):
            time_s = round(machine.get_time_s())
            process_ids = machine.get_process_ids() | {ARCHIVE_PROCESS: int(os.environ["ORBITAL_TEST_S3_PID"])}
            for name, process_id in process_ids.items():
                # A fault can end the process meanwhile.
                with contextlib.suppress(OSError, KeyError):
                    disk_mib = measure_directory_mib(find_data_directory(machine, name))
                    writer.writerow([time_s, name, *measure_process(process_id), disk_mib])
