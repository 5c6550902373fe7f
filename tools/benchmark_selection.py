#!/usr/bin/env python3
"""Compare the wait from a decision until it is on board: for a selection, and for a new burn.

Each decision selects an alternative that was approved a day earlier, and also issues a new burn for the same satellite at the
same center. `next_ground_pass` is the wait for the target's next uplink that occurs; a carrier can beat it.

Usage: benchmark_selection.py ORBITAL SCENARIO.toml [--decision-count N] [--set KEY=VALUE]
"""

import argparse
import json
import math
import random
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

DAY_S = 86_400
FIRST_CENTER = 1001


def summarize_waits(waits_s: list[float]) -> dict[str, float]:
    ordered = sorted(waits_s)
    ranks = {"p50_h": 0.5, "p99_h": 0.99, "max_h": 1.0}
    return {name: round(ordered[math.ceil(rank * len(ordered)) - 1] / 3600, 2) for name, rank in ranks.items()}


def compute_pass_wait(contacts: list[list[str]], satellite: int, time_s: int) -> int:
    uplinks = (row for row in contacts if int(row[4]) >= FIRST_CENTER and int(row[5]) == satellite)
    return min(max(int(row[2]) - time_s, 0) for row in uplinks if int(row[3]) > time_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("orbital", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--decision-count", type=int, default=300)
    parser.add_argument("--set", action="append", default=[])
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario.read_text())
    if scenario["duration_s"] <= 3 * DAY_S:
        parser.error("the scenario must last more than 3 days")
    generator = random.Random(scenario["seed"])
    rows = ["submit_s,center,satellite,kind,execute_s,alternative_to,select_s"]
    decisions = []
    for index in range(arguments.decision_count):
        time_s = generator.randrange(DAY_S, scenario["duration_s"] - 2 * DAY_S)
        satellite = generator.randint(1, scenario["satellite_count"])
        target = f"{FIRST_CENTER + generator.randrange(scenario['center_count'])},{satellite},burn"
        rows.append(f"{time_s - DAY_S},{target},{time_s + DAY_S},,")
        rows.append(f"{time_s - DAY_S + 1},{target},{time_s + DAY_S},{3 * index},{time_s}")
        rows.append(f"{time_s},{target},{time_s + DAY_S},,")
        decisions.append((satellite, time_s))
    with tempfile.TemporaryDirectory() as directory:
        copy = Path(shutil.copytree(arguments.scenario.parent, Path(directory, "scenario")))
        (copy / scenario["commands"]).write_text("\n".join(rows))
        command = [arguments.orbital, "scenario", "run", copy / arguments.scenario.name, "--mode", "simulation"]
        options = [f"--set={setting}" for setting in arguments.set]
        subprocess.run([*command, *options, "--report", copy / "report.json"], check=True, stdout=subprocess.DEVNULL)
        results = json.loads((copy / "report.json").read_text())["commands"]
        lines = (copy / scenario.get("actual", scenario["plan"])).read_text().splitlines()
    contacts = [line.split() for line in lines if line.startswith("a contact")]
    waits = {
        "selection": [results[3 * index + 1]["selected_s"] - time_s for index, (_, time_s) in enumerate(decisions)],
        "new_burn": [results[3 * index + 2]["accepted_s"] - time_s for index, (_, time_s) in enumerate(decisions)],
        "next_ground_pass": [compute_pass_wait(contacts, *decision) for decision in decisions],
    }
    print(json.dumps({name: summarize_waits(values) for name, values in waits.items()}))


if __name__ == "__main__":
    main()
