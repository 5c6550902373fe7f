#!/usr/bin/env python3
"""Prints where the time of hazardous commands went in a run on real processes, as Markdown tables.

It reads the report and the cluster directory of `orbital scenario run --mode cluster`, and the output of
`sample_processes.py` from each machine. The sweep that it follows is that of the command with the longest wait for its
root proof. The limit is the bound of `contact_floor.py` for the passes that the link emulator replayed. Only ground
passes count as a satellite's chance to vote, so the sweep's table is for fleets without crosslinks.
"""

import argparse
import csv
import json
import math
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from contact_floor import (
    FIRST_CENTER,
    Topology,
    build_contact_topology,
    compute_quorum_time,
    get_percentile,
    read_commands,
)

LIMIT_SAMPLE_COUNT = 400
RADIO_BYTES_PER_S = 2000


@dataclass
class Pass:
    sender: int
    receiver: int
    start_s: float
    end_s: float
    sent_bytes: int


def read_passes(path: Path) -> list[Pass]:
    with path.open() as file:
        rows = [{key: int(value) for key, value in row.items()} for row in csv.DictReader(file)]
    passes = (
        Pass(row["sender"], row["receiver"], row["start_ms"] / 1000, row["end_ms"] / 1000, row["sent_bytes"])
        for row in rows
    )
    return sorted(passes, key=lambda flown: flown.start_s)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


def format_percentiles(waits_s: list[float], fractions: Sequence[float]) -> list[str]:
    waits_h = (get_percentile(waits_s, fraction) / 3600 for fraction in fractions)
    return ["never" if math.isinf(wait_h) else f"{wait_h:.2f}" for wait_h in waits_h]


def get_wait_s(row: dict[str, Any], end_field: str) -> float:
    return math.inf if row[end_field] is None else float(row[end_field] - row["submit_s"])


def print_commands(scenario: dict[str, Any], directory: Path, topology: Topology, rows: list[dict[str, Any]]) -> None:
    commands = read_commands(scenario, directory)
    can_endorse = scenario.get("ground", {}).get("wan", True) and scenario["center_count"] > 1
    phase_count = 1 if can_endorse and scenario.get("finality", "witness") == "witness" else 2
    table = []
    for name, field, observer in [("Root proof", "root_final_s", "center"), ("On board", "accepted_s", "satellite")]:
        # A command that was cancelled in time is never accepted.
        expected_rows = [row for row in rows if row[field] is not None or row["outcome"] != "cancelled"]
        expected_rows = [row for row in expected_rows if row["index"] in commands]
        limits_s, excesses_s = [], []
        for row in expected_rows[:: max(1, len(expected_rows) // LIMIT_SAMPLE_COUNT)]:
            command = commands[row["index"]]
            node = getattr(command, observer)
            end_s = compute_quorum_time(topology, command.certified_s, command.center, node, phase_count)
            limits_s.append(end_s - command.submit_s)
            excesses_s.append(0 if math.isinf(end_s) else get_wait_s(row, field) - limits_s[-1])
        table += [
            (f"{name}, {len(expected_rows)} commands", [get_wait_s(row, field) for row in expected_rows]),
            (f"Its limit, {len(limits_s)} of them", limits_s),
            ("Each one's excess over its limit", excesses_s),
        ]
    fractions = [0.5, 0.9, 0.99, 1]
    formatted = ([name, *format_percentiles(waits_s, fractions)] for name, waits_s in table)
    print_table(["Hours from the submission", "Half", "90%", "99%", "Last"], formatted)


def print_sweep(topology: Topology, passes: list[Pass], submit_s: float, proof_s: float) -> float:
    """Returns the time at which 90% of the satellites had answered, or the end of the run."""
    first_pass_s: dict[int, float] = {}
    first_answer_s: dict[int, float] = {}
    for flown in passes:
        if flown.sender < FIRST_CENTER <= flown.receiver and flown.end_s > submit_s:
            first_pass_s.setdefault(flown.sender, max(0, flown.start_s - submit_s))
            if flown.sent_bytes > 0:
                first_answer_s.setdefault(flown.sender, max(0, flown.start_s - submit_s))
    satellites = range(1, topology.satellite_count + 1)
    waits_s = {satellite: first_answer_s.get(satellite, math.inf) for satellite in satellites}
    fractions = [0.5, topology.quorum / topology.satellite_count, 0.9]
    last_s = max(first_answer_s.values())
    row = [*format_percentiles(list(waits_s.values()), fractions), f"{last_s / 3600:.2f}"]
    print_table(
        ["Hours from the slowest command's submission", "Half", "The quorum", "90%", "The last that answered"],
        [["A satellite's first pass with an answer", *row], ["Root proof", "", f"{(proof_s - submit_s) / 3600:.2f}"]],
    )
    tail_start_s = min(get_percentile(list(waits_s.values()), 0.9), last_s)

    def get_cause(satellite: int) -> str:
        if satellite not in first_pass_s:
            return "No pass until the end of the run"
        return "A late first pass" if first_pass_s[satellite] == waits_s[satellite] else "Silent in a pass"

    causes = Counter(get_cause(satellite) for satellite in satellites if waits_s[satellite] > tail_start_s)
    print_table(["Why the last tenth were last", "Satellites"], causes.most_common())
    return submit_s + tail_start_s


def print_radios(passes: list[Pass], start_s: float, end_s: float, satellite_count: int) -> None:
    rows = []
    passes = [flown for flown in passes if start_s <= flown.start_s < end_s]
    total_s = satellite_count * (end_s - start_s)
    for name, is_uplink in [("Uplink", True), ("Downlink", False)]:
        selected = [flown for flown in passes if (flown.sender >= FIRST_CENTER) == is_uplink]
        contact_s = sum(flown.end_s - flown.start_s for flown in selected)
        sending_s = sum(flown.sent_bytes for flown in selected) / RADIO_BYTES_PER_S
        shares = [sending_s / total_s, (contact_s - sending_s) / total_s, 1 - contact_s / total_s]
        rows.append([name, *(f"{share:.2%}" for share in shares)])
    print_table(["A satellite's mission time", "Sending", "Idle in a pass", "Waiting for a pass"], rows)


def print_processes(sample_paths: list[Path], start_unix_s: float, end_unix_s: float) -> None:
    totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
    machine_rows = []
    wall_s = end_unix_s - start_unix_s
    for path in sample_paths:
        samples = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
        samples = [sample for sample in samples if start_unix_s <= sample["unix_s"] < end_unix_s]
        machine: Counter[str] = Counter()
        for sample in samples:
            machine.update(sample["machine"])
            for role, values in sample["roles"].items():
                totals[role].update(values)
                totals[role].update({"mean_count": values["process_count"] / len(samples)})
        shares = [1 - machine["idle_s"] / machine["total_s"], machine["stolen_s"] / machine["total_s"]]
        sent_mbit_s = machine["sent_bytes"] * 8e-6 / wall_s
        machine_rows.append([path.stem, *(f"{share:.0%}" for share in shares), f"{sent_mbit_s:.0f}"])
    rows = []
    for role, total in sorted(totals.items()):
        cores = (total[key] / wall_s / total["mean_count"] for key in ["user_s", "kernel_s"])
        shares = [total[key] / total["process_count"] for key in ["runnable_count", "disk_count", "sleeping_count"]]
        memory_mib = total["rss_bytes"] / total["process_count"] / 2**20
        row = [role, round(total["mean_count"]), *(f"{core_count:.3f}" for core_count in cores)]
        rows.append([*row, *(f"{share:.1%}" for share in shares), f"{memory_mib:.0f}"])
    header = ["Role", "Processes", "User cores each", "Kernel cores each", "Runnable", "On disk", "Asleep", "MiB each"]
    print_table(header, rows)
    print_table(["Machine", "Busy", "Stolen", "Sent, Mbit/s, with loopback"], machine_rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--report", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="the cluster's, on the link emulator's machine")
    parser.add_argument("--samples", type=Path, nargs="+", required=True)
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario.read_text())
    rows = json.loads(arguments.report.read_text())["commands"]
    passes = read_passes(arguments.directory / "emulator/data/passes.csv")
    contacts = [(flown.start_s, flown.end_s, flown.sender, flown.receiver) for flown in passes]
    topology = build_contact_topology(scenario, contacts)
    clock = tomllib.loads((arguments.directory / "clock.toml").read_text())

    print_commands(scenario, arguments.scenario.parent, topology, rows)
    slowest = max((row for row in rows if row["root_final_s"]), key=lambda row: get_wait_s(row, "root_final_s"))
    start_s = slowest["submit_s"]
    end_s = print_sweep(topology, passes, start_s, slowest["root_final_s"])
    print(f"From that submission until 90% had answered, at speed {clock['speed']:g}:\n")
    print_radios(passes, start_s, end_s, topology.satellite_count)
    start_unix_s, end_unix_s = (clock["origin_unix_ms"] / 1000 + time_s / clock["speed"] for time_s in (start_s, end_s))
    print_processes(arguments.samples, start_unix_s, end_unix_s)


if __name__ == "__main__":
    main()
