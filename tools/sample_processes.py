#!/usr/bin/env python3
"""Samples what the processes of a cluster do on this machine, for `break_down_time.py`.

It prints one JSON line per interval until it is ended, or until --duration-s has passed. A line has the machine's egress
and stolen time, and for each role the CPU time of its processes and the number that had a thread in each state.
A process belongs to the cluster if its command line names DIRECTORY. Its role is its subcommand.
"""

import argparse
import json
import math
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields of proc_pid_stat(5) from the third, which is the state."""
    return (directory / "stat").read_text().rpartition(")")[2].split()


def list_processes(cluster_directory: Path) -> Iterator[tuple[Path, str]]:
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            words = os.fsdecode((directory / "cmdline").read_bytes()).split("\0")
        except OSError:
            continue
        is_member = any(Path(word).is_relative_to(cluster_directory) for word in words[2:])
        if is_member and words[1].isalpha():
            yield directory, words[1]


def read_process(directory: Path) -> tuple[dict[str, float], dict[str, float]]:
    """Returns the cumulative counters of a process, and its momentary values."""
    fields = read_stat_fields(directory)
    states = set()
    for task in (directory / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            states.add(read_stat_fields(task)[0])
    counters = {"user_s": int(fields[11]) * TICK_S, "kernel_s": int(fields[12]) * TICK_S}
    state = "runnable_count" if "R" in states else "disk_count" if "D" in states else "sleeping_count"
    return counters, {state: 1, "process_count": 1, "rss_bytes": int(fields[21]) * PAGE_BYTES}


def read_machine_counters() -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {
        "total_s": sum(ticks) * TICK_S,
        "idle_s": (ticks[3] + ticks[4]) * TICK_S,
        "stolen_s": ticks[7] * TICK_S,
        "sent_bytes": sum(int(fields[9]) for fields in interfaces),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("--interval-s", type=float, default=2)
    parser.add_argument("--duration-s", type=float, default=math.inf)
    arguments = parser.parse_args()
    end_s = time.time() + arguments.duration_s
    previous_counters: dict[Path, dict[str, float]] = {}
    previous_machine = read_machine_counters()
    while time.time() < end_s:
        time.sleep(arguments.interval_s)
        roles: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for directory, role in list_processes(arguments.directory.resolve()):
            try:
                counters, values = read_process(directory)
            except OSError:
                continue
            previous = previous_counters.get(directory, counters)
            previous_counters[directory] = counters
            roles[role].update(values | {key: value - previous[key] for key, value in counters.items()})
        machine = read_machine_counters()
        differences = {key: value - previous_machine[key] for key, value in machine.items()}
        previous_machine = machine
        print(json.dumps({"unix_s": time.time(), "machine": differences, "roles": roles}), flush=True)


if __name__ == "__main__":
    main()
