#!/usr/bin/env python3
"""Run scenarios in simulation and print each one's waits as ratios to the floor of its contact plan.

Without names, every scenario in scenarios/ runs. A name is a directory in scenarios/, a path to a scenario.toml, or
`generated:SHAPE[:OPTION...]` for `orbital scenario generate`, as in `generated:ring:--no-wan:--seed=2`.
The exit status is 1 if a run has a violation, a command that never became final, or a wait below one sweep.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from contact_floor import evaluate_scenario

Result = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parent.parent
SHAPES = [
    "random",
    "polar-orbits",
    "inclined-orbits",
    "ring",
    "fleet-windows",
    "one-way",
    "asymmetric",
    "drift",
    "weather",
]
COLUMNS = [
    "Scenario",
    "Floor p50 / p99 (h)",
    "Wait p50 / p99 (h)",
    "Ratio",
    "Sweep ratio",
    "Accepted ratio",
    "Telemetry p50 / p99 (h)",
    "Pass p99 / max (kB)",
    "View changes",
    "Executed",
    "Run time (s)",
]


def locate_scenario(name: str, binary: Path, output_directory: Path) -> Path:
    if not name.startswith("generated:"):
        return Path(name) if name.endswith(".toml") else REPOSITORY / "scenarios" / name / "scenario.toml"
    shape, *options = name.split(":")[1:]
    if not any(option.startswith("--days") for option in options):
        options.append("--days=9")
    command: list[str | Path] = [
        binary,
        "scenario",
        "generate",
        "--shape",
        shape,
        *options,
        "--output-directory",
        output_directory,
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return output_directory / "scenario.toml"


def run_scenario(name: str, binary: Path, settings: list[str]) -> Result:
    """Return the floor evaluation and the report of one run, or its error."""
    with tempfile.TemporaryDirectory(prefix="orbital-") as directory:
        scenario_path = locate_scenario(name, binary, Path(directory))
        report_path = Path(directory) / "report.json"
        command: list[str | Path] = [
            binary,
            "scenario",
            "run",
            scenario_path,
            "--mode",
            "simulation",
            "--report",
            report_path,
        ]
        start_s = time.monotonic()
        process = subprocess.run(
            [*command, *(f"--set={setting}" for setting in settings)], check=False, capture_output=True, text=True
        )
        run_time_s = time.monotonic() - start_s
        if not report_path.exists():
            return {"name": name, "error": process.stderr.strip()}
        evaluation = evaluate_scenario(scenario_path, report_path)
        return {"name": name, "run_time_s": run_time_s, "report": json.loads(report_path.read_text()), **evaluation}


def list_failures(result: Result) -> list[str]:
    if "error" in result:
        return [result["error"]]
    failures = [
        f"{item['promise']} at {item['time_s']} s: {item['description']}" for item in result["report"]["violations"][:3]
    ]
    return failures + [f"{key} is {result[key]}" for key in ("never_final_count", "below_floor_count") if result[key]]


def format_row(result: Result) -> list[str]:
    if "error" in result:
        return [result["name"], "failed"]

    def format_pair(values: dict[str, float], suffix: str = "", divisor: float = 1) -> str:
        pair = (values[f"{key}{suffix}"] / divisor for key in ("p50", "p99"))
        return " / ".join(f"{value:.2f}" if math.isfinite(value) else "never" for value in pair)

    report = result["report"]
    executed_count = sum(command["status"] == "executed" for command in report["commands"])
    return [
        result["name"],
        format_pair(result["floor"], "_s", 3600),
        format_pair(result["measured"], "_s", 3600),
        format_pair(result["ratio"]),
        format_pair(result["sweep_ratio"]),
        format_pair(result["accepted_ratio"]),
        format_pair(report["telemetry_root_wait_s"], divisor=3600),
        " / ".join(f"{report['pass_bytes'][key] / 1000:.0f}" for key in ("p99", "max")),
        str(report["view_change_count"]),
        f"{executed_count} of {len(report['commands'])}",
        f"{result['run_time_s']:.0f}",
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--generated", action="store_true", help="add one generated scenario of every shape")
    parser.add_argument("--skip", action="append", default=[], metavar="NAME")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `orbital scenario run`"
    )
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/orbital")
    parser.add_argument("--job-count", type=int, default=os.cpu_count())
    parser.add_argument("--json", type=Path, help="write every evaluation and report to this file")
    arguments = parser.parse_args()
    names = arguments.names or sorted(path.parent.name for path in REPOSITORY.glob("scenarios/*/scenario.toml"))
    names += [f"generated:{shape}" for shape in SHAPES if arguments.generated]
    with ProcessPoolExecutor(arguments.job_count) as pool:
        runs = [
            pool.submit(run_scenario, name, arguments.binary, arguments.set)
            for name in names
            if name not in arguments.skip
        ]
        results = [run.result() for run in runs]

    for row in [COLUMNS, ["---"] * len(COLUMNS), *map(format_row, results)]:
        print(f"| {' | '.join(row)} |")
    if arguments.json:
        arguments.json.write_text(json.dumps(results))
    failures = [f"{result['name']}: {failure}" for result in results for failure in list_failures(result)]
    print(*failures, sep="\n", file=sys.stderr)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
